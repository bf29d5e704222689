package main

import (
	"fmt"

	"github.com/spf13/cobra"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const accountFormat = `name     %s
key      %x
weight   %d
balance  %d free
bond     %d behind the weight
staked   %d on a claim in the open epoch
`

func init() { root.AddCommand(accountCommand()) }

func accountCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "account HOST", Short: "Show a host's funds and weight, by name or key", Args: cobra.ExactArgs(1)}
	network, asJSON := networkFlag(cmd), jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		answer, err := c.GetAccount(cmd.Context(), &pb.GetAccountRequest{Host: protocol.CanonicalHost(args[0])})
		if err != nil {
			return err
		}
		a := answer.GetAccount()
		if *asJSON {
			return printJSON(cmd, a)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), accountFormat,
			a.GetName(), a.GetKey(), a.GetWeight(), a.GetBalance(), a.GetBond(), a.GetStaked())
		return err
	}
	return cmd
}
