package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/setup/keys"
)

func hostInitCommand(f *hostFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "init",
		Short: "Make the host's key, unless it has one, and print the public half",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := keys.Generate(f.keyPath()); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
			key, err := f.key()
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%x\n", keys.Public(key))
			cmd.PrintErrf("The secret key is %s. Back it up, and run it on one machine only.\n"+
				"Ask the market's operator to credit the public key above. `assay host test` says how much.\n", f.keyPath())
			return nil
		},
	}
}
