package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
)

func init() { root.AddCommand(holdCommand(), releaseCommand()) }

func holdCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "hold", Short: "Let the open epoch settle, and begin no other", Args: cobra.NoArgs}
	epoch := cmd.Flags().Uint64("epoch", 0, "the first `epoch` that does not begin (default: the next)")
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, _ []string) error {
		held, err := o.Hold(cmd.Context(), *epoch)
		if err == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Epoch %d will not begin before `assay release`.\n", held)
		}
		return err
	})
	return cmd
}

func releaseCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "release", Short: "Lift the hold, so that epochs begin", Args: cobra.NoArgs}
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, _ []string) error {
		err := o.Release(cmd.Context())
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "No epoch is held.")
		}
		return err
	})
	return cmd
}
