package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestOnlyMistakesInTheCommandLineGetItsUsage(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "network.json")
	for _, c := range []struct {
		args  []string
		text  string
		usage bool
	}{
		{[]string{"keepers", "delete", "2"}, `unknown command "delete"`, true},
		{[]string{"keepers", "remove"}, "Usage: assay keepers remove ID", true},
		{[]string{"explain"}, "Usage: assay explain --epoch N [--host NAME]", true},
		{[]string{"explain", "--hots", "a"}, "unknown flag: --hots", true},
		{[]string{"frobnicate"}, "Run `assay --help`", false},
		{[]string{"explain", "--host", "a", "--network", missing}, "--network or ASSAY_NETWORK", false},
	} {
		top := &cobra.Command{Use: "assay"}
		top.AddCommand(keepersCommand(), explainCommand())
		top.SetOut(io.Discard)
		top.SetErr(io.Discard)
		top.SetArgs(c.args)
		err := execute(t.Context(), top)
		if err == nil || exitCode(err) != exitBadInput || !strings.Contains(err.Error(), c.text) || strings.Contains(err.Error(), "Usage:") != c.usage {
			t.Errorf("%v gives %v, want %q", c.args, err, c.text)
		}
	}
}

func TestEveryListedCommandExists(t *testing.T) {
	for _, a := range audiences {
		for _, name := range a.commands {
			if _, _, err := root.Find([]string{name}); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestEveryCommandIsListedForItsAudience(t *testing.T) {
	listed := []string{"completion", "help", "version"} // these are for everyone
	for _, a := range audiences {
		listed = append(listed, a.commands...)
	}
	for _, cmd := range root.Commands() {
		if !cmd.Hidden && !slices.Contains(listed, cmd.Name()) {
			t.Errorf("the help has no heading for %s", cmd.Name())
		}
	}
}

func TestNoFlagShadowsOneThatItsCommandInherits(t *testing.T) {
	for commands := []*cobra.Command{root}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		cmd := commands[0]
		cmd.VisitParents(func(parent *cobra.Command) {
			parent.PersistentFlags().VisitAll(func(inherited *pflag.Flag) {
				for _, own := range []*pflag.FlagSet{cmd.Flags(), cmd.PersistentFlags()} {
					if flag := cmp.Or(own.Lookup(inherited.Name), own.ShorthandLookup(inherited.Shorthand)); flag != nil && flag != inherited {
						t.Errorf("--%s of `%s` shadows that of `%s`", flag.Name, cmd.CommandPath(), parent.CommandPath())
					}
				}
			})
		})
	}
}

func TestAnInterruptionIsNotBadInput(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	top := &cobra.Command{Use: "assay", SilenceErrors: true, SilenceUsage: true}
	top.AddCommand(&cobra.Command{Use: "wait", RunE: func(cmd *cobra.Command, _ []string) error {
		interrupt()
		return fmt.Errorf("ask a keeper: %w", cmd.Context().Err())
	}})
	top.SetArgs([]string{"wait"})
	if err := execute(ctx, top); exitCode(err) != exitInterrupted {
		t.Errorf("an interrupted command exits with %d: %v", exitCode(err), err)
	}
}

func TestEveryNumericFlagIsDecimal(t *testing.T) {
	commands := []*cobra.Command{
		auditCommand(), exportCommand(), holdCommand(), hostCommand(), initCommand(), keeperCommand(), oddsCommand(),
		paramsCommand(), resultsCommand(), soakCommand(), verdictCommand(), vouchCommand(),
	}
	top := &cobra.Command{Use: "assay"}
	top.AddCommand(commands...)
	top.SetOut(io.Discard)
	top.SetArgs([]string{"--help"})
	if err := execute(t.Context(), top); err != nil {
		t.Fatal(err)
	}
	checked := 0
	for len(commands) > 0 {
		cmd := commands[0]
		commands = append(commands[1:], cmd.Commands()...)
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if !strings.Contains(f.Value.Type(), "int") && !strings.Contains(f.Value.Type(), "float") {
				return
			}
			checked++
			for text, want := range map[string]string{"010": "10", "089": "89", "000": "0", "1_000": "1000"} {
				if err := f.Value.Set(text); err != nil || f.Value.String() != want {
					t.Errorf("%s --%s %s sets %s (%v)", cmd.CommandPath(), f.Name, text, f.Value, err)
				}
			}
			for _, text := range []string{"0x10", "0b1", "0o7", "0x1p4", "NaN", "1,500", ""} {
				if f.Value.Set(text) == nil {
					t.Errorf("%s --%s %s sets %s", cmd.CommandPath(), f.Name, text, f.Value)
				}
			}
		})
	}
	if checked == 0 {
		t.Error("no flag was checked")
	}
}
