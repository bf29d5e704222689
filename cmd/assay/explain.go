package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/record/explain"
)

func init() { root.AddCommand(explainCommand()) }

func explainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "explain --epoch N --host NAME",
		Short:   "Say what happened to a host's claim, votes and funds in an epoch, and why",
		Example: "  assay explain --epoch 12 --host alice",
		Args:    cobra.NoArgs,
	}
	network, asJSON := networkFlag(cmd), jsonFlag(cmd)
	epoch, host := lookupFlags(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("host"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		x, err := explain.Host(cmd.Context(), c, *epoch, *host)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, x)
		}
		const indent = "\n  "
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "As claimant\n  %s\n\nAs validator\n  %s\n\nAt settlement\n  %s\n",
			strings.Join(x.Claim, indent), strings.Join(x.Duties, indent), strings.Join(x.Settlement, indent))
		return err
	}
	return cmd
}
