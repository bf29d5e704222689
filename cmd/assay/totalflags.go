package main

import (
	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator/csvfile"
)

// totalFlag adds a flag for the control total of a CSV file's column.
func totalFlag(cmd *cobra.Command, totals csvfile.Totals, flag, column string) {
	usage := "the `sum` of the file's " + column + ", by its source; needed if a row can be read in two ways"
	cmd.Flags().Func(flag, usage, func(text string) error { return totals.Set(flag, text) })
}
