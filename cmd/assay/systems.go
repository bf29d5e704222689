package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
)

// onWindows are the commands that run there: those of a host and its owner, and those that only read.
// Windows has never been put through the power cuts and faults that the others must bear.
var onWindows = []string{
	"host", "guard-job", "owner", "health", "puzzle", "committee", "odds", "version", "help", "completion",
	"status", "account", "accounts", "bans", "books", "orders", "statement", "results", "explain", "losses", "explore",
	"verdict", "weights", "verify", "export", "audit",
}

// checkSystem refuses a command that is not safe on an operating system.
func checkSystem(cmd *cobra.Command, system string) error {
	for cmd.HasParent() && cmd.Parent().HasParent() {
		cmd = cmd.Parent()
	}
	if system != "windows" || slices.Contains(onWindows, cmd.Name()) {
		return nil
	}
	return fmt.Errorf("`%s` needs Linux: on Windows this program only runs a host, acts as an owner and reads the record", cmd.CommandPath())
}
