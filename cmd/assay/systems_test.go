package main

import (
	"slices"
	"testing"

	"github.com/spf13/cobra"
)

func TestWindowsRunsHostsAndRefusesTheOtherRoles(t *testing.T) {
	top := &cobra.Command{Use: "assay"}
	top.AddCommand(hostCommand(), keeperCommand(), payoutsCommand())
	for _, words := range [][]string{{"host"}, {"host", "join"}, {"keeper"}, {"keeper", "init"}, {"payouts", "run"}} {
		cmd, _, err := top.Find(words)
		noError(t, err)
		noError(t, checkSystem(cmd, "linux"))
		if err := checkSystem(cmd, "windows"); (err == nil) != slices.Contains(words, "host") {
			t.Errorf("%v gives %v", words, err)
		}
	}
}
