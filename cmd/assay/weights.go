package main

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/inspect/results"
	"kestrelgrid.example/assay/proof"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(weightsCommand()) }

func weightsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "weights [--epoch N] [--host NAME]",
		Short: "Show the voting power that a settlement left, as keepers signed it: the whole table, or one host's",
		Long: `Show the weights that an epoch's settlement left, which are those of the next epoch. All that is shown has been
verified against the network file. For a host that has no row, the proof shows that its key has no weight.`,
		Example: "  assay weights --epoch 12 --csv\n  assay weights --epoch 12 --host alice --proof > proof.json",
		Args:    cobra.NoArgs,
	}
	network, asJSON, host := networkFlag(cmd), jsonFlag(cmd), hostFlag(cmd)
	epoch := cmd.Flags().Uint64("epoch", 0, "the settled epoch's `number` (default: the last)")
	asCSV := cmd.Flags().Bool("csv", false, "print the rows as CSV")
	asProof := cmd.Flags().Bool("proof", false, `print the proof, for "assay verify"`)
	cmd.MarkFlagsMutuallyExclusive("json", "csv")
	cmd.MarkFlagsMutuallyExclusive("proof", "csv")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		var p *pb.Proof
		if cmd.Flags().Changed("host") {
			p, _, err = c.ProveWeight(cmd.Context(), *epoch, *host)
		} else {
			p, _, err = c.Weights(cmd.Context(), *epoch)
		}
		if err != nil {
			return err
		}
		if *asProof {
			return printJSON(cmd, p)
		}
		out := bufio.NewWriter(cmd.OutOrStdout())
		if *asCSV || *asJSON {
			err = results.WriteWeights(out, *asCSV, proof.SignedWeights(p)[0].GetHead(), provenRows(p))
		} else {
			printWeights(out, p)
		}
		return errors.Join(err, out.Flush())
	}
	return cmd
}

// provenRows returns the rows of a proof of one key, or of one table. A key that has no row gets an empty one.
func provenRows(p *pb.Proof) []*pb.WeightRow {
	if one := p.GetWeight(); one != nil {
		return []*pb.WeightRow{cmp.Or(weights.OwnRow(one), &pb.WeightRow{Key: one.GetKey()})}
	}
	return weights.Rows(p.GetWeightPages())
}

// printWeights says what a verified proof shows of weights, if anything.
func printWeights(w io.Writer, p *pb.Proof) {
	if one := p.GetWeight(); one != nil {
		head := one.GetTable().GetHead()
		if row := weights.OwnRow(one); row != nil {
			printWeightTable(w, head, []*pb.WeightRow{row})
		} else {
			fmt.Fprintf(w, "Key %x has no weight in epoch %d.\n", one.GetKey(), head.GetEpoch()+1)
		}
		printWeightsSigned(w, head)
	}
	if pages := p.GetWeightPages(); len(pages) > 0 {
		head := pages[0].GetTable().GetHead()
		printWeightTable(w, head, weights.Rows(pages))
		printWeightsSigned(w, head)
	}
}

// printWeightTable prints each class with its rows, heaviest first.
func printWeightTable(w io.Writer, head *pb.WeightsHead, rows []*pb.WeightRow) {
	slices.SortStableFunc(rows, func(a, b *pb.WeightRow) int { return cmp.Compare(b.GetWeight(), a.GetWeight()) })
	for _, class := range head.GetClasses() {
		trial := ""
		if class.GetTrial() {
			trial = ", on trial"
		}
		fmt.Fprintf(w, "Class %s has a weight of %d in epoch %d. Pace is work in %v of %s at cost %d%s.\n", protocol.ClassName(class.GetName()),
			class.GetTotalWeight(), head.GetEpoch()+1, time.Duration(class.GetWorkMs())*time.Millisecond, class.GetPuzzle(), class.GetCost(), trial)
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tWEIGHT\tSHARE\tPACE\tKEY\tOWNER\tSIGNER")
		for _, row := range rows {
			if row.GetClass() != class.GetName() {
				continue
			}
			share := 100 * float64(row.GetWeight()) / float64(max(class.GetTotalWeight(), 1))
			fmt.Fprintf(table, "%s\t%d\t%.4f%%\t%d\t%x\t%s\t%s\n", cmp.Or(row.GetName(), "-"), row.GetWeight(), share, row.GetPace(), row.GetKey(),
				cmp.Or(hex.EncodeToString(row.GetOwner()), "-"), cmp.Or(hex.EncodeToString(row.GetSigner()), "-"))
		}
		_ = table.Flush() // the caller's buffer keeps an error
	}
}

func printWeightsSigned(w io.Writer, head *pb.WeightsHead) {
	if head.GetShadow() {
		fmt.Fprintln(w, "The network runs in shadow, so no bond stands behind these weights.")
	}
	fmt.Fprintf(w, "Verified: a majority of keepers signed the table of %d rows that epoch %d left at %s.\n",
		head.GetRows(), head.GetEpoch(), time.UnixMilli(head.GetStamp()).UTC().Format(time.RFC3339))
}
