package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/setup/config"
)

// audiences sort the commands in the help. One that is not listed comes last.
var audiences = []struct {
	title    string
	commands []string
}{
	{"Try it out:", []string{"demo", "odds", "committee"}},
	{"Run a node:", []string{"host", "owner", "keeper", "relay", "checker", "health"}},
	{"Operate a market:", []string{"init", "compare", "go-live", "puzzle", "credit", "debit", "earnings", "payouts", "applicant", "approve", "lease", "ban", "unban", "params", "class", "hold", "release", "reset-peak", "upgrade", "keepers", "relays", "checkers", "sites", "backups", "keys", "draft", "vouch"}},
	{"Read the record:", []string{"status", "account", "accounts", "bans", "books", "orders", "statement", "results", "explain", "losses", "explore"}},
	{"Verify the record:", []string{"follow", "verdict", "weights", "verify", "watch", "export", "audit", "auditor"}},
	{"Test with cheats and faults:", []string{"run", "soak", "stage", "swarm", "observe", "check"}},
}

func groupCommands(top *cobra.Command) {
	for _, a := range audiences {
		top.AddGroup(&cobra.Group{ID: a.title, Title: a.title})
		for _, cmd := range top.Commands() {
			if slices.Contains(a.commands, cmd.Name()) {
				cmd.GroupID = a.title
			}
		}
	}
}

// execute runs the command that top's arguments name. An error in the command
// line itself comes back with that command's usage.
func execute(ctx context.Context, top *cobra.Command) error {
	config.Decimal(top)
	began := false
	noteStart(top, &began)
	out := &checkedWriter{Writer: top.OutOrStdout()}
	top.SetOut(out)
	cmd, err := top.ExecuteContextC(ctx)
	if lost := out.failure.Load(); lost != nil && (err == nil || errors.Is(err, *lost)) {
		return exitError{exitUnavailable, fmt.Errorf("the command ran, but its output was not written: %w", *lost)}
	}
	switch {
	case ctx.Err() != nil && (errors.Is(err, ctx.Err()) || errors.Is(err, context.Cause(ctx))):
		return errInterrupted
	case err == nil || began:
		return err
	case cmd == top:
		return fmt.Errorf("%w\nRun `%s --help` for the commands", err, top.Name())
	}
	return fmt.Errorf("%w\nUsage: %s\nRun `%s --help` for more", err, cmd.UseLine(), cmd.CommandPath())
}

// noteStart makes each command below parent set began once its command line is accepted.
func noteStart(parent *cobra.Command, began *bool) {
	for _, cmd := range parent.Commands() {
		run := cmd.RunE
		if run == nil {
			// Left without one, cobra would take an unknown subcommand for a success.
			cmd.Args, run = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		}
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*began = true
			if err := cmp.Or(checkSystem(cmd, runtime.GOOS), refuseURLs(cmd, args)); err != nil {
				return err
			}
			return run(cmd, args)
		}
		noteStart(cmd, began)
	}
}
