package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
)

func init() { root.AddCommand(leaseCommand()) }

func leaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lease --id ID HOST... --epochs N",
		Short: "Excuse rented hosts from claiming",
		Long: `Excuse rented hosts from claiming. HOST is a name, or a key in hex or base64.

They come back known and at full pay. Epochs without a claim earn nothing, and voting weight
fades as usual. A host that is left running goes on claiming, unless it has --rest-when-leased.

A lease covers any epoch under way and the next N, in place of any earlier lease. So
--epochs 0 ends one. The same command again changes nothing. 'assay account' shows the lease.`,
		Example: "  assay lease --id job-81 rig-7 rig-8 --epochs 48",
		Args:    cobra.MinimumNArgs(1),
	}
	id := cmd.Flags().String("id", "", "the `ID` that makes the order safe to repeat")
	epochs := cmd.Flags().Uint64("epochs", 0, "how many epochs the lease covers")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("id"), cmd.MarkFlagRequired("epochs")))
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, hosts []string) error {
		repeated, err := o.Lease(cmd.Context(), *id, hosts, *epochs)
		if err != nil {
			return err
		}
		effect := fmt.Sprintf("%d leased for %d epochs", len(hosts), *epochs)
		if *epochs == 0 {
			effect = fmt.Sprintf("%d no longer leased, after any epoch under way", len(hosts))
		}
		if repeated {
			effect = "carried out already before"
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Order %q: %s.\n", *id, effect)
		return err
	})
	return cmd
}
