package main

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/weights"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(earningsCommand()) }

func earningsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "earnings",
		Short: "List what hosts and owners have earned and can be paid now",
		Long: `Earnings are rewards, less fees and burns, that have not been debited. Hosts do not stake
them, so they can be paid while the hosts run. A machine's earnings are its owner's.`,
		Args: cobra.NoArgs,
	}
	network := networkFlag(cmd)
	file := cmd.Flags().String("out", "", "write a new payout `file` for assay debit --csv, which then takes only earnings; one that exists is never changed")
	least := cmd.Flags().Uint64("min", 1, "leave out smaller amounts")
	asJSON := jsonFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("json", "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		accounts, err := operator.Earners(cmd.Context(), c)
		if err != nil {
			return err
		}
		var rows []weights.Amount
		for _, a := range accounts {
			if amount := protocol.Payable(a); amount >= max(*least, 1) {
				rows = append(rows, weights.Amount{Name: a.GetName(), Key: a.GetKey(), Amount: amount, Earnings: true})
			}
		}
		if *asJSON {
			return printAmountsJSON(cmd, rows)
		}
		if *file == "" {
			return printAmounts(cmd.OutOrStdout(), rows)
		}
		if len(rows) == 0 {
			return exitError{exitBadAnswer, errors.New("nobody has earnings to be paid, so no file is written")}
		}
		if err := disk.WriteNew(*file, weights.FormatAmounts(rows)); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s. Accounts in it: %d.\n", *file, len(rows))
		return err
	}
	return cmd
}

func printAmounts(w io.Writer, rows []weights.Amount) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "KEY\tAMOUNT\tNAME")
	for _, row := range rows {
		fmt.Fprintf(table, "%x\t%d\t%s\n", row.Key, row.Amount, row.Name)
	}
	return table.Flush()
}

func printAmountsJSON(cmd *cobra.Command, rows []weights.Amount) error {
	objects := make([]map[string]any, len(rows))
	for i, row := range rows {
		objects[i] = map[string]any{"key": fmt.Sprintf("%x", row.Key), "name": row.Name, "amount": row.Amount}
	}
	return printJSON(cmd, objects)
}
