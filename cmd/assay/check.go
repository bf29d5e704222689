package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/testnet/report"
	"kestrelgrid.example/assay/internal/testnet/scenario"
)

func init() { root.AddCommand(checkCommand()) }

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check DIR",
		Short: "Check a run's client history against the promises",
		Long: `Check a run's client history against the promises, and print its report.
DIR is a run's folder, or a folder of history files. For a run on several
machines, copy all their history files into one folder first.

The exit code is 1 if a promise was broken, or too little was observed to tell.`,
		Example: "  assay check run --json",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir := scenario.Folder(args[0]).History()
		if _, err := os.Stat(dir); err != nil {
			dir = args[0]
		}
		result, err := report.FromHistory(dir)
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
