package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
)

func init() { root.AddCommand(runCommand()) }

func runCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run FILE",
		Short: "Play a scenario with real processes on this machine, and check the promises",
		Long: `Play a scenario with real processes on free loopback ports, and check the promises
against what clients saw. docs/scenarios.md describes the file.

The exit code is 1 if a promise is broken or a process crashes, and 3 if the record stalls.`,
		Example: "  assay run scenarios/kestrel.toml --report kestrel.json",
		Args:    cobra.ExactArgs(1),
	}
	out := cmd.Flags().String("report", "", "write the report to this JSON `file`")
	dir := cmd.Flags().String("dir", "", "keep keys, data, logs, the history and exports in this new `folder`")
	profile := cmd.Flags().Bool("pprof", false, "make each keeper and relay, and one swarm, serve Go's profiles, and print the addresses")
	equalPriority := cmd.Flags().Bool("equal-priority", false, "do not run hosts at nice 10")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := scenario.Load(args[0])
		if err != nil {
			return err
		}
		if err := checkReportPath(*out, *dir); err != nil {
			return err
		}
		result, err := play(cmd, run.Config{Scenario: s, Dir: *dir, Profile: *profile, EqualPriority: *equalPriority})
		if result == nil {
			return err
		}
		return cmp.Or(saveReport(*out, result), showReport(cmd, result, *asJSON), err)
	}
	return cmd
}

// play plays a scenario with this program, and gives any error its exit code.
func play(cmd *cobra.Command, config run.Config) (result *report.Report, err error) {
	if config.Binary, err = os.Executable(); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	// Caught, a closed pipe is a failed write, and the run ends in time to remove its folder.
	pipes := make(chan os.Signal, 1)
	signal.Notify(pipes, syscall.SIGPIPE)
	defer signal.Stop(pipes)
	config.Progress = watchedWriter{cmd.ErrOrStderr(), stop}
	result, err = run.Play(ctx, config)
	switch {
	case ctx.Err() != nil:
		return nil, errInterrupted
	case err == nil && len(result.Violations) > 0:
		return result, exitError{exitBadAnswer, errors.New("the history does not show that every promise was kept")}
	case err == nil || errors.Is(err, run.ErrNotStarted) || client.Retryable(err):
		return result, err
	}
	return result, exitError{exitBadAnswer, err}
}

// watchedWriter calls closed once nobody reads what it writes.
type watchedWriter struct {
	to     io.Writer
	closed func()
}

func (w watchedWriter) Write(p []byte) (int, error) {
	n, err := w.to.Write(p)
	if errors.Is(err, syscall.EPIPE) {
		w.closed()
	}
	return n, err
}

// checkReportPath finds a mistyped path before the run instead of after it.
func checkReportPath(path, runDir string) error {
	if path == "" || runDir != "" && filepath.Dir(path) == filepath.Clean(runDir) {
		return nil
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return fmt.Errorf("--report %s is a folder", path)
	}
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return nil
}

func saveReport(path string, result *report.Report) error {
	if path == "" {
		return nil
	}
	return result.Save(path)
}

func showReport(cmd *cobra.Command, result *report.Report, asJSON bool) error {
	if asJSON {
		return printJSON(cmd, result)
	}
	report.Print(cmd.OutOrStdout(), result)
	return nil
}
