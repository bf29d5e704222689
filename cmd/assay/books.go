package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/record/results"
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
and so all that the market owes. The funds that the network was founded with count as credited.`,
		Example: "  assay books --from 1441 --to 2880 --json",
		Args:    cobra.NoArgs,
	}
	network, asJSON, span := networkFlag(cmd), jsonFlag(cmd), spanFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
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
		if *asJSON {
			return printJSON(cmd, b)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), booksFormat, max(span.first, 1), b.Epoch, b.Time,
			protocol.AllHeld(earlier.GetTotals()), b.Credited, b.Rewarded, b.Debited, b.Fees, b.Burnt, b.Held)
		return err
	}
	return cmd
}
