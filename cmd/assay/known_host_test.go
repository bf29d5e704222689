package main

import (
	"context"
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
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

func TestKnownIssueClaimLandsAfterLeave(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Newcomers: 1})
	newcomer, dir := c.Hosts[len(c.Hosts)-1], t.TempDir()
	noError(t, keys.Save(filepath.Join(dir, keys.HostFile), newcomer.Key))
	// The running host holds its folder, and its first claim is on its way.
	lock, err := disk.TryLock(dir)
	noError(t, err)
	defer lock.Close()
	claim := newcomer.Claim(c.Epoch())
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cmd := hostCommand()
	cmd.SetContext(ctx)
	said, _ := tryOn(c, cmd, "leave", "--dir", dir)
	_, err = c.Client.PostClaim(t.Context(), claim)
	knownbug.Want(t, err != nil || !strings.Contains(said, "can be stopped"), "a claim was taken after the command said %q", said)
}

func TestKnownIssueLeaveFailsInOutage(t *testing.T) {
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{}), t.TempDir()
	noError(t, keys.Save(filepath.Join(dir, keys.HostFile), c.Hosts[0].Key))
	c.Stop(1)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cmd := hostCommand()
	cmd.SetContext(ctx)
	_, err := tryOn(c, cmd, "leave", "--dir", dir)
	knownbug.Want(t, ctx.Err() != nil, "in an outage, the command ends with: %v", err)
}
