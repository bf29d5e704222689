package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator/payout"
)

func takeOverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "take-over", Short: "Hand the payouts of version 6's script to `assay payouts run`", Args: cobra.NoArgs,
		Long: `Run this once, after you have stopped the script. It takes each NAME.csv in the folder for a payout
of the script's, and renames it. The next run finishes those, and sends each row that the bank does not
report under the ID NAME-ACCOUNT. So first move away the files of any payout that you made by hand.`,
	}
	dir := cmd.Flags().String("dir", "payouts", "the script's `folder`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		lists, err := payout.TakeOver(cmd.Context(), *dir)
		_, unprinted := fmt.Fprintf(cmd.OutOrStdout(), "Took over %d payouts.\n", len(lists))
		return cmp.Or(err, unprinted)
	}
	return cmd
}
