package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/explain"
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

const machineFormat = `owner    %x, who gets all above an allowance of %d
signer   %x
`

func init() { root.AddCommand(accountCommand()) }

func accountCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "account HOST", Short: "Show a host's funds and weight, by name or key", Args: cobra.ExactArgs(1)}
	network, asJSON := networkFlag(cmd), jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := network.connectToShow(client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		answer, err := c.GetAccount(cmd.Context(), &pb.GetAccountRequest{Host: args[0]})
		if err != nil {
			return err
		}
		a := answer.GetAccount()
		if a.Ban, err = explain.BanOn(cmd.Context(), c, a); err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, a)
		}
		text := fmt.Sprintf(accountFormat, a.GetName(), a.GetKey(), a.GetWeight(), a.GetBalance(), a.GetBond(), a.GetStaked())
		if a.GetClass() != protocol.MainClass {
			text += fmt.Sprintf("class    %s\n", a.GetClass())
		}
		if len(a.GetOwner()) > 0 {
			text += fmt.Sprintf(machineFormat, a.GetOwner(), a.GetAllowance(), protocol.SigningKey(a.GetKey(), a.GetSigner()))
		} else {
			text += fmt.Sprintf("earnings %d, of which %d can be paid now\n", a.GetEarnings(), protocol.Payable(a))
		}
		if absence := explain.Absence(a.GetAbsence()); absence != "" {
			text += "absence  " + absence + "\n"
		}
		if a.GetBan() != nil {
			text += "ban      " + protocol.DescribeBan(a.GetKey(), a.GetBan()) + "\n"
		}
		if a.GetPayee() != nil {
			text += describePayee(a, nil)
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), text)
		return err
	}
	return cmd
}
