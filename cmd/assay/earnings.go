package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/storage/disk"
)

func init() { root.AddCommand(earningsCommand()) }

func earningsCommand() *cobra.Command {
	return listPayable(&cobra.Command{
		Use:   "earnings",
		Short: "List what hosts and owners have earned and can be paid now",
		Long: `Earnings are rewards, less fees and burns, that have not been debited. Hosts stake them only
to keep their weight, so they can be paid while the hosts run. A machine's earnings are its owner's.`,
	}, operator.PayableEarnings)
}

// listPayable makes a command print a list of amounts, or write it as a payout file.
func listPayable(cmd *cobra.Command, list func(ctx context.Context, c *client.Client, least uint64) (operator.Payable, error)) *cobra.Command {
	cmd.Args = cobra.NoArgs
	network := networkFlag(cmd)
	file := cmd.Flags().String("out", "", "write a new payout `file` for assay debit --csv, which then takes no more than is still due; one that exists is never changed")
	least := cmd.Flags().Uint64("min", 1, "leave out smaller amounts")
	asJSON := jsonFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("json", "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		payable, err := list(cmd.Context(), c, *least)
		if err != nil {
			return err
		}
		rows, withheld := payable.Rows, describeWithheld(payable)
		if len(rows) == 0 && *file != "" {
			return exitError{exitBadAnswer, errNobodyToPay(withheld)}
		}
		cmd.PrintErr(withheld)
		if *asJSON {
			return printAmountsJSON(cmd, payable)
		}
		if *file == "" {
			return printAmounts(cmd.OutOrStdout(), payable)
		}
		if err := disk.WriteNew(*file, csvfile.FormatAmounts(rows)); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s. Accounts in it: %d.\n", *file, len(rows))
		return err
	}
	return cmd
}

func errNobodyToPay(withheld string) error {
	if withheld == "" {
		return errors.New("nobody has earnings or a withdrawal that can be paid, so no file is written")
	}
	return errors.New("nobody can be paid now, so no file is written\n" + strings.TrimSpace(withheld))
}

// describeWithheld has a line for each cause that keeps a sum out of a payout.
func describeWithheld(p operator.Payable) string {
	var text strings.Builder
	line := func(w operator.Withheld, cause string) {
		if w.Accounts > 0 {
			fmt.Fprintf(&text, "Held back: %d, %s. Accounts: %d.\n", w.Amount, cause, w.Accounts)
		}
	}
	line(p.OverLimit, "which is over what is left of the key's daily limit")
	line(p.Small, "in amounts under --min")
	line(p.NoAddress, "until its hosts or owners have an address in force")
	line(p.Unreadable, "until its hosts or owners give addresses that this key can read")
	line(p.NotCleared, "which is frozen, locked or behind a held credit")
	return text.String()
}

// addressOf returns a row's address as the payer's key has read it, or else as the record has it.
func addressOf(p operator.Payable, row csvfile.Amount) string {
	return cmp.Or(p.Addresses[string(row.Key)], row.Address)
}

func printAmounts(w io.Writer, p operator.Payable) error {
	rows := p.Rows
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	header := "KEY\tAMOUNT\tNAME"
	if len(rows) > 0 && rows[0].Address != "" {
		header += "\tADDRESS"
	}
	fmt.Fprintln(table, header)
	for _, row := range rows {
		line := fmt.Sprintf("%x\t%d\t%s\t%s", row.Key, row.Amount, row.Name, addressOf(p, row))
		fmt.Fprintln(table, strings.TrimSuffix(line, "\t"))
	}
	return table.Flush()
}

func printAmountsJSON(cmd *cobra.Command, p operator.Payable) error {
	objects := make([]map[string]any, len(p.Rows))
	for i, row := range p.Rows {
		objects[i] = map[string]any{"key": fmt.Sprintf("%x", row.Key), "name": row.Name, "amount": row.Amount}
		if row.Address != "" {
			objects[i]["address"], objects[i][csvfile.AddressColumn] = addressOf(p, row), row.Address
		}
	}
	return printJSON(cmd, objects)
}
