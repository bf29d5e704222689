package main

import (
	"io"
	"syscall"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

// fullDisk takes no output.
type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestKnownIssueLostOutputExitsZero(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	ownerOn(t, c)
	dir, _ := initHost(t)
	consentOf(t, c, dir)
	cmd := hostCommand()
	cmd.SetOut(fullDisk{})
	cmd.SetErr(io.Discard)
	cmd.SetArgs([]string{"consent", "acme", "--dir", dir, "--network", c.Layout.Network()})
	err := execute(t.Context(), cmd)
	knownbug.Want(t, err != nil, "a consent that could not be written gives the error %v", err)
}
