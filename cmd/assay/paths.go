package main

import (
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/setup/config"
)

// takesPath matches the usage line of a command whose argument is a path.
var takesPath = regexp.MustCompile(`^\S+ \W*(FILE|FOLDER|DIR|PATH|PLACE)\b`)

// refuseURLs checks every path that a command was given.
func refuseURLs(cmd *cobra.Command, args []string) error {
	match := takesPath.FindStringSubmatch(cmd.Use)
	if len(args) > 0 && match != nil && !config.IsBucket(strings.ToLower(match[1]), args[0]) {
		if err := config.CheckPath(args[0]); err != nil {
			return err
		}
	}
	return config.CheckPaths(cmd.Flags())
}
