package main

import (
	"regexp"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/setup/config"
)

// takesPath matches the usage line of a command whose argument is a path.
var takesPath = regexp.MustCompile(`^\S+ \W*(FILE|FOLDER|DIR|PATH)\b`)

// refuseURLs checks every path that a command was given.
func refuseURLs(cmd *cobra.Command, args []string) error {
	if len(args) > 0 && takesPath.MatchString(cmd.Use) {
		if err := config.CheckPath(args[0]); err != nil {
			return err
		}
	}
	return config.CheckPaths(cmd.Flags())
}
