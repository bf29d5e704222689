package main

import (
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup/config"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueLeaveOnOtherNetwork(t *testing.T) {
	t.Parallel()
	other := keepertest.New(t, keepertest.Options{})
	dir, _ := initHost(t)
	said, err := tryOn(other, hostCommand(), "leave", "--dir", dir)
	knownbug.Want(t, !strings.Contains(said, "has left"), "a network that never knew the key says %q (%v)", said, err)
}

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

func TestKnownIssueRunnerPathIgnoresConfigFolder(t *testing.T) {
	file, flags := fileHolding(t, "runner = './runner'\n"), hostCommand().LocalFlags()
	noError(t, flags.Set(config.Flag, file))
	noError(t, config.Apply(flags))
	got := flags.Lookup("runner").Value.String()
	knownbug.Want(t, strings.Contains(got, filepath.Dir(file)), "./runner in %s stands for %s", file, got)
}
