//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// eachLine is an output at which a command stands still while a test acts.
type eachLine func(string)

func (act eachLine) Write(line []byte) (int, error) {
	act(string(line))
	return len(line), nil
}

func TestKnownIssueAPauseSaysStopThoughTheNextEpochHasAClaim(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	atWork := c.Hosts[0]
	sealed := c.Seal(atWork)
	dir := folderOf(t, atWork)
	lock, err := disk.TryLock(dir)
	noError(t, err)
	defer lock.Close()
	m, err := (&hostFlags{network: &networkFile{path: c.Layout.Network()}, dir: dir}).open()
	noError(t, err)
	defer m.client.Close()

	claimedAgain, last := false, ""
	noError(t, m.awaitPay(t.Context(), eachLine(func(line string) {
		last = line
		if !claimedAgain && strings.Contains(line, "Keep it running") {
			c.RunTo(sealed.GetNumber()+1, pb.Phase_PHASE_WORK)
			c.Seal(atWork)
			claimedAgain = true
			noError(t, lock.Close()) // so that a right command does not wait
		}
	}), false))
	if !claimedAgain {
		t.Fatalf("it did not wait, and said %q", last)
	}
	knownbug.Want(t, !strings.Contains(last, "can be stopped"), "with a claim unopened, it says %q", last)
}

func TestKnownIssueStatusMissesThatAHostRunsOnAnotherNetwork(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	dead, refounded := keepertest.New(t, keepertest.Options{}), keepertest.New(t, keepertest.Options{})
	dir := folderOf(t, refounded.Hosts[0])
	runHostOn(t, dead, "--dir", dir)
	dead.Until("the host notes its network", func() bool { return exists(filepath.Join(dir, "network.id")) })
	said, err := outputOf(hostCommand(), "status", "--dir", dir, "--network", refounded.Layout.Network())
	said = fmt.Sprint(said, err)
	knownbug.Want(t, strings.Contains(said, "another network"), "it says:\n%s", said)
}

func TestKnownIssueAServiceCannotFindItsRunnersScript(t *testing.T) {
	testmode.Full(t)
	c := keepertest.New(t, keepertest.Options{})
	mockMachine(t)
	noError(t, os.WriteFile("runner.sh", nil, 0o600))
	_, err := outputOf(hostCommand(), "join", "--service", "--name", "rig", "--network", c.Layout.Network(), "--runner", "/bin/sh runner.sh")
	right := err != nil || strings.Contains(contentOf(t, installedFlags), "/runner.sh")
	knownbug.Want(t, right, "the service works in another folder, and is given a relative path (%v)", err)
}

func TestKnownIssueANewKeysFolderHasNoNetworkFile(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{}), t.TempDir()
	noError(t, errorOf(outputOf(hostCommand(), "init", "--network", c.Layout.Network(), "--dir", dir, "--for", c.Hosts[0].Name)))
	knownbug.Want(t, exists(filepath.Join(dir, "network.json")), "the new folder has no network file")
}
