package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/protocol"
)

// notableIdleSlots is the fewest that the status mentions. Weights vary enough by themselves to cause a few.
const notableIdleSlots = 7

func init() { root.AddCommand(resetPeakCommand()) }

func resetPeakCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "reset-peak [CLASS]", Short: "Accept that weight has left for good, so that committees cover in full again", Args: cobra.MaximumNArgs(1),
		Long: `While a class has less weight than at its peak, as large a part of each committee covers no sample,
and keepers run more. That keeps a cartel from gaining by a flood. This makes the present weight the peak.

Run it only if you know that the missing hosts have left, and are not being kept out.`,
	}
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, args []string) (err error) {
		if len(args) > 0 {
			if o.Class, err = protocol.ParseClass(args[0]); err != nil {
				return err
			}
		}
		if err := o.ResetPeak(cmd.Context()); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "From the next epoch, the peak of class %s is its present weight.\n", protocol.ClassName(o.Class))
		return err
	})
	return cmd
}
