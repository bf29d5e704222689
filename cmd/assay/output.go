package main

import (
	"io"
	"log/slog"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/support/spool"
)

// flushLimit is how long a service that has ended waits for the reader of each of its outputs.
const flushLimit = time.Second

// services are the commands that run until they are stopped, and whose output is only a log.
// What any other command prints is its result, so it waits for its reader and ends with it.
var services = []string{
	"assay keeper", "assay relay", "assay host", "assay host leave", "assay swarm", "assay observe", "assay explore",
}

// spoolOutput keeps a service from waiting for the readers of its standard output
// and error, and from dying when they go away. Call flush before the process exits.
func spoolOutput(top *cobra.Command, args []string) (flush func()) {
	cmd, _, err := top.Find(args)
	if err != nil || !slices.Contains(services, cmd.CommandPath()) {
		return func() {}
	}
	signal.Ignore(syscall.SIGPIPE)
	outFile, errFile := spool.StandardFiles()
	report := func(lines uint64) {
		slog.Error("dropped output that was not read", "lines", lines, "advice", "Check the program that reads this log.")
	}
	stdout, stderr := spool.New(outFile, report), spool.New(errFile, report)
	top.SetOut(stdout)
	top.SetErr(stderr)
	// The standard library's own messages, such as an HTTP server's, go to the default logger.
	slog.SetDefault(slog.New(slog.NewTextHandler(stderr, nil)))
	return func() {
		stdout.Flush(flushLimit)
		stderr.Flush(flushLimit)
	}
}

// checkedWriter keeps the first error, so that no command succeeds whose result was lost.
type checkedWriter struct {
	io.Writer
	failure atomic.Pointer[error]
}

func (w *checkedWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	if err != nil {
		w.failure.CompareAndSwap(nil, &err)
	}
	return n, err
}
