package main

import (
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrelgrid.example/assay/internal/host/hooks"
)

// hookFlags name the programs that pause and resume a customer's job.
type hookFlags struct{ before, after string }

func init() { root.AddCommand(guardCommand()) }

func (f *hookFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.before, "before-work", "", "pause a customer's job with this `program`, with any arguments after spaces")
	flags.StringVar(&f.after, "after-work", "", "resume it with this `program`, which also runs at the start, and again until it exits with 0")
}

func (f *hookFlags) commands() (before, after []string, _ error) {
	before, beforeErr := programCommand("before-work", f.before)
	after, afterErr := programCommand("after-work", f.after)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return nil, nil, err
	}
	if (before == nil) != (after == nil) {
		return nil, nil, errors.New("--before-work and --after-work go together; give `true` for one that has nothing to do")
	}
	return before, after, nil
}

// hooks returns nil if there are none.
func (f *hookFlags) hooks(dir string, log *slog.Logger) (*hooks.Hooks, error) {
	if before, _, err := f.commands(); before == nil {
		return nil, err
	}
	self, err := os.Executable()
	return &hooks.Hooks{Command: []string{self, "guard-job", "--dir", dir, "--before-work", f.before, "--after-work", f.after}, Log: log}, err
}

func guardCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "guard-job", Short: "Run a host's hooks, as the host asks", Args: cobra.NoArgs, Hidden: true}
	f := new(hookFlags)
	f.addFlags(cmd.Flags())
	dir := cmd.Flags().String("dir", "", "the host's `folder`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		before, after, err := f.commands()
		if before == nil {
			return errors.Join(errors.New("there are no hooks to run"), err)
		}
		// It must outlive its host, and the host's terminal. Hooks would inherit a signal that is ignored, but not one that is caught.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE, syscall.SIGHUP)
		hooks.Guard(cmd.Context(), hooks.Program(before), hooks.Program(after), hooks.PostAt(*dir), os.Stdin, os.Stdout)
		return nil
	}
	return cmd
}
