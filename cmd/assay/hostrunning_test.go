//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// eachLine is an output at which a command stands still while a test acts.
type eachLine func(string)

func (act eachLine) Write(line []byte) (int, error) {
	act(string(line))
	return len(line), nil
}

func TestAPauseDoesNotSayStopIfTheNextEpochHasAClaim(t *testing.T) {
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
	if strings.Contains(last, "can be stopped") || !exists(filepath.Join(dir, string(host.Stopping))) {
		t.Errorf("with a claim unopened it says %q, or it has not told the host to begin no work", last)
	}
}

func TestStatusSaysThatAHostRunsOnAnotherNetwork(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	dead, refounded := keepertest.New(t, keepertest.Options{}), keepertest.New(t, keepertest.Options{})
	dir := folderOf(t, refounded.Hosts[0])
	runHostOn(t, dead, "--dir", dir)
	dead.Until("the host notes its network", func() bool { return exists(filepath.Join(dir, "network.id")) })
	said, err := outputOf(hostCommand(), "status", "--dir", dir, "--network", refounded.Layout.Network())
	said = fmt.Sprint(said, err)
	if !strings.Contains(said, "another network") {
		t.Errorf("it says:\n%s", said)
	}
}

func TestARunningHostMovesToTheNetworkThatItJoins(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	dead, refounded := keepertest.New(t, keepertest.Options{}), keepertest.New(t, keepertest.Options{})
	dir := folderOf(t, refounded.Hosts[0])
	folder, err := disk.OS(dir)
	noError(t, err)
	join := func(c *keepertest.Cluster) {
		site := httptest.NewServer(http.FileServer(http.Dir(filepath.Dir(c.Layout.Network()))))
		defer site.Close()
		noError(t, errorOf(outputOf(hostCommand(), "join", site.URL+"/network.json", "--network-id", fmt.Sprintf("%x", c.Operator.Network), "--dir", dir)))
	}
	join(dead)
	ctx, stop := context.WithCancel(t.Context())
	cmd, ended := hostCommand(), make(chan error)
	cmd.SetArgs([]string{"--dir", dir, "--cores", "1", "--max-score", "0"})
	cmd.SetErr(io.Discard)
	go func() { ended <- cmd.ExecuteContext(ctx) }()
	defer func() {
		stop()
		noError(t, <-ended)
	}()
	dead.Until("the host is on the first network", func() bool { return bytes.Equal(host.LastNetwork(folder), dead.Operator.Network) })
	join(refounded)
	dead.Until("the host is on the second", func() bool { return bytes.Equal(host.LastNetwork(folder), refounded.Operator.Network) })
}

func TestAWithdrawalTellsTheRunningHost(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	dir := folderOf(t, c.Hosts[0])
	expectOn(t, c, payoutsCommand(), 0, "", "delay", "1s")
	expectOn(t, c, hostCommand(), 0, "", "withdraw", "all", "--dir", dir)
	if !exists(filepath.Join(dir, string(host.AccountChanged))) {
		t.Error("it has left no notice")
	}
}

func TestANewKeysFolderHasTheNetworkFile(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{}), t.TempDir()
	noError(t, errorOf(outputOf(hostCommand(), "init", "--network", c.Layout.Network(), "--dir", dir, "--for", c.Hosts[0].Name)))
	if !exists(filepath.Join(dir, "network.json")) {
		t.Error("the new folder has no network file")
	}
}

func TestAPauseNeedsNoRoomOnTheHostsDisk(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	dir := folderOf(t, c.Hosts[0])
	lock, err := disk.TryLock(dir)
	noError(t, err)
	defer lock.Close()
	// No file can take the name of a folder.
	noError(t, os.Mkdir(filepath.Join(dir, string(host.Stopping)), 0o700))
	said, err := outputOf(hostCommand(), "pause", "--epochs", "2", "--dir", dir, "--network", c.Layout.Network())
	if err != nil || !strings.Contains(said, "can be stopped") || !strings.Contains(said, "may begin") {
		t.Errorf("it says %q, and gives %v", said, err)
	}
}
