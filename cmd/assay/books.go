package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/inspect/period"
	"kestrelgrid.example/assay/internal/inspect/results"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const booksFormat = `Epochs %d to %d, until %s.
  held before %20d
+ credited    %20s
+ rewarded    %20s
- debited     %20s
- fees        %20s
- burnt       %20s
= held        %20d
`

func init() { root.AddCommand(booksCommand()) }

func booksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "books",
		Short: "Show all that has been credited, debited, rewarded, charged and burnt, and what the market owes",
		Long: `Show the network's totals, as two keepers give them. What is held is the sum of all accounts, free, bonded and staked,
and so all that the market owes. The funds that the network was founded with count as credited.

With --month or --csv it shows each account: its earnings and deposit before and after, and the movements by kind.
That covers settled epochs only, and the founding funds are opening figures.`,
		Example: "  assay books --from 1441 --to 2880 --json\n  assay books --month 2027-01 --zone Europe/Oslo --csv > january.csv",
		Args:    cobra.NoArgs,
	}
	network, format, span := networkFlag(cmd), listFlags(cmd), spanFlags(cmd)
	var ended remains
	cmd.Flags().StringVar(&ended.backup, "from-backup", "", "show each account of a network that has ended, from the backup at this `place`")
	ended.addSurvivorFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if ended.backup != "" {
			return printBackupsAccounts(cmd, ended, span, format)
		}
		if len(ended.survivors) > 0 {
			return errors.New("--survivor goes with --from-backup")
		}
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		if span.month != "" || *format.asCSV {
			return printAccountBooks(cmd, period.Keepers{Client: c}, span, format)
		}
		if err := span.resolve(cmd, c); err != nil {
			return err
		}
		books, err := c.Books(cmd.Context(), span.last)
		if err != nil {
			return err
		}
		if span.first > books.GetEpoch() {
			return fmt.Errorf("epoch %d has not begun; the open epoch is %d", span.first, books.GetEpoch())
		}
		var earlier *pb.Books
		if span.first > 1 {
			if earlier, err = c.Books(cmd.Context(), span.first-1); err != nil {
				return err
			}
		}
		b := results.NewBooks(books, earlier.GetTotals())
		if *format.asJSON {
			return printJSON(cmd, b)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), booksFormat, max(span.first, 1), b.Epoch, b.Time,
			protocol.AllHeld(earlier.GetTotals()), b.Credited, b.Rewarded, b.Debited, b.Fees, b.Burnt, b.Held)
		return err
	}
	return cmd
}
