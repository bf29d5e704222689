package main

import (
	"bufio"
	"errors"
	"fmt"
	"iter"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/inspect/results"
)

// listFormat is the value of a command's --json and --csv flags.
type listFormat struct{ asJSON, asCSV *bool }

func listFlags(cmd *cobra.Command) listFormat {
	format := listFormat{jsonFlag(cmd), cmd.Flags().Bool("csv", false, "print the result as CSV")}
	cmd.MarkFlagsMutuallyExclusive("json", "csv")
	return format
}

// listing says how items are printed. The header and each row of its table have tabs between their cells.
type listing[Item, Flat any] struct {
	flatten func(Item) Flat
	header  string
	row     func(Flat) string
}

func (l listing[Item, Flat]) print(cmd *cobra.Command, format listFormat, items iter.Seq2[Item, error]) error {
	out := bufio.NewWriter(cmd.OutOrStdout())
	if *format.asJSON || *format.asCSV {
		return errors.Join(results.WriteRows(out, *format.asCSV, items, l.flatten), out.Flush())
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, l.header)
	for item, err := range items {
		if err != nil {
			return err
		}
		fmt.Fprintln(table, l.row(l.flatten(item)))
	}
	return errors.Join(table.Flush(), out.Flush())
}

func (l listing[Item, Flat]) printAll(cmd *cobra.Command, format listFormat, items []Item) error {
	return l.print(cmd, format, func(yield func(Item, error) bool) {
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
	})
}
