package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/explain"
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

// lookupFlags gives a look-up its --epoch and --host flags.
func lookupFlags(cmd *cobra.Command) (epoch *uint64, host *string) {
	return cmd.Flags().Uint64("epoch", 0, "the epoch's `number` (default: the open one)"),
		cmd.Flags().String("host", "", "the host's `name`, or its key in hex")
}
