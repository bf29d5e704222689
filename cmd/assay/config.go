package main

import (
	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/setup/config"
)

// configFlag lets a command and its subcommands take their flags from a file and the environment.
func configFlag(top *cobra.Command) {
	top.PersistentFlags().String(config.Flag, "", "a TOML `file` of settings named like the flags; each also has a variable, such as ASSAY_CONFIG")
	top.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error { return config.Apply(cmd.Flags(), top.Flags()) }
}
