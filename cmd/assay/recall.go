package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
)

func init() { root.AddCommand(recallCommand()) }

func recallCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recall",
		Short: "After an upgrade, put back the earnings and orders' IDs that earlier rules forgot",
		Long: `Run this once on a network that began before version 4. A debit meanwhile makes it fail.
It reads every account's statement, and moves no funds. It is safe to repeat.`,
		Args: cobra.NoArgs,
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, _ []string) error {
		count, err := o.Recall(cmd.Context())
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, count)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Recalled now: earnings of %d in %d accounts, and %d orders. Nothing is left to recall.\n",
			count.Earnings, count.Accounts, count.Orders)
		return err
	})
	return cmd
}
