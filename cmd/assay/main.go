// Command assay runs and inspects an Assay network.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/support/version"
)

// Exit codes that scripts rely on.
const (
	exitBadAnswer   = 1
	exitBadInput    = 2
	exitUnavailable = 3
	// exitInterrupted is what shells report for a program that Ctrl-C ended.
	exitInterrupted = 130
)

var errInterrupted = exitError{exitInterrupted, errors.New("interrupted")}

// exitError gives an error an exit code other than exitBadInput.
type exitError struct {
	code int
	error
}

func (e exitError) Unwrap() error { return e.error }

// root is the top command. Each command's file adds itself in an init function.
var root = &cobra.Command{
	Use:           "assay",
	Short:         "Check claimed compute work by small, weighted, randomly drawn committees",
	Version:       version.String(),
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	groupCommands(root)
	flush := spoolOutput(root, os.Args[1:])
	err := execute(ctx, root)
	stop()
	if err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "assay:", err)
	}
	flush()
	if err != nil {
		os.Exit(exitCode(err))
	}
}

func exitCode(err error) int {
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	if client.Retryable(err) {
		return exitUnavailable
	}
	for _, neitherDoneNorRefused := range []error{operator.ErrPartlyDone, operator.ErrNotFinal, operator.ErrNotSent, operator.ErrNotByGrant, operator.ErrNeverGranted} {
		if errors.Is(err, neitherDoneNorRefused) {
			return exitBadAnswer
		}
	}
	return exitBadInput
}

// carriedOutBut is for an error, if any, that came after an order was carried out. Such a command must not exit as a refused one does.
func carriedOutBut(what string, err error) error {
	if err == nil {
		return nil
	}
	return exitError{exitUnavailable, fmt.Errorf("the order is carried out, but %s: %w", what, err)}
}
