package main

import (
	"errors"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/lab/testnet/report"
)

func init() { root.AddCommand(checkCommand()) }

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check DIR",
		Short: "Check a run's client history against the promises",
		Long: `Check a run's client history against the promises, and print its report.
DIR is a run's folder, or a folder of history files. For a run on several
machines, copy all their history files into one folder first. Keepers'
logs are searched for outputs too, if they lie there as keeper-N.log.

The exit code is 1 if a promise was broken, or too little was observed to tell.`,
		Example: "  assay check run --json",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		result, err := report.FromFolder(args[0])
		if err != nil {
			return err
		}
		if err := showReport(cmd, result, *asJSON); err != nil {
			return err
		}
		if len(result.Violations) > 0 {
			return exitError{exitBadAnswer, errors.New("the history does not show that every promise was kept")}
		}
		return nil
	}
	return cmd
}
