package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func folderOf(t *testing.T, h *keepertest.Host) string {
	t.Helper()
	dir := t.TempDir()
	noError(t, keys.Save(filepath.Join(dir, keys.HostFile), h.Key))
	return dir
}

// hostRun is a host's command that runs in the background.
type hostRun struct {
	output *os.File
	ended  atomic.Bool
}

func runHostOn(t *testing.T, c *keepertest.Cluster, args ...string) *hostRun {
	t.Helper()
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	noError(t, err)
	run, cmd, done := &hostRun{output: output}, hostCommand(), make(chan struct{})
	cmd.SetArgs(append(args, "--network", c.Layout.Network(), "--cores", "1", "--max-score", "0"))
	cmd.SetOut(output)
	cmd.SetErr(output)
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		defer close(done)
		_ = cmd.ExecuteContext(ctx) // the output shows it
		run.ended.Store(true)
	}()
	t.Cleanup(func() { stop(); <-done; output.Close() })
	return run
}

// await fails the test if the command ends without saying a phrase, and returns all that it has said.
func (r *hostRun) await(t *testing.T, c *keepertest.Cluster, phrase string) (said string) {
	t.Helper()
	c.Until("the command says "+phrase, func() bool {
		ended := r.ended.Load()
		text, err := io.ReadAll(io.NewSectionReader(r.output, 0, 1<<20))
		noError(t, err)
		said = string(text)
		return ended || strings.Contains(said, phrase)
	})
	if !strings.Contains(said, phrase) {
		t.Fatalf("the command ended with %q, and never said %q", said, phrase)
	}
	return said
}

func wantNoMarker(t *testing.T, dir string) {
	t.Helper()
	if markers, _ := filepath.Glob(filepath.Join(dir, "leaving*")); len(markers) > 0 {
		t.Error("the host was told to leave")
	}
}

func TestLeaveRefusesANetworkThatNeverKnewTheKey(t *testing.T) {
	t.Parallel()
	other := keepertest.New(t, keepertest.Options{})
	dir, _ := initHost(t)
	expectOn(t, other, hostCommand(), exitBadInput, "knows no key", "leave", "--dir", dir)
	expectOn(t, other, hostCommand(), exitBadInput, "knows no key", "leave", "--now", "--dir", dir)
	wantNoMarker(t, dir)
}

func TestLeaveRefusesAnotherNetworkThanTheRunningHosts(t *testing.T) {
	t.Parallel()
	own, other := keepertest.New(t, keepertest.Options{}), keepertest.New(t, keepertest.Options{})
	dir := folderOf(t, other.Hosts[0])
	runHostOn(t, own, "--dir", dir)
	own.Until("the host notes its network", func() bool {
		_, err := os.Stat(filepath.Join(dir, "network.id"))
		return err == nil
	})
	expectOn(t, other, hostCommand(), exitBadInput, "running on another network", "leave", "--now", "--dir", dir)
	wantNoMarker(t, dir)
}

func TestLeaveWaitsForAClaimThatIsOnItsWay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Newcomers: 2})
	claims, idles := c.Hosts[len(c.Hosts)-1], c.Hosts[len(c.Hosts)-2]
	claim := claims.Claim(c.RunTo(1, pb.Phase_PHASE_WORK))
	// The running host holds its folder, and its first claim is on its way.
	dir := folderOf(t, claims)
	lock, err := disk.TryLock(dir)
	noError(t, err)
	defer lock.Close()
	expectOn(t, c, hostCommand(), 0, "Keep the host running", "leave", "--now", "--dir", dir)
	late, idle := runHostOn(t, c, "leave", "--dir", dir), runHostOn(t, c, "leave", "--dir", folderOf(t, idles))
	late.await(t, c, "may be on its way")
	idle.await(t, c, "may be on its way")
	_, err = c.Client.PostClaim(t.Context(), claim)
	noError(t, err)
	c.RunTo(1, pb.Phase_PHASE_VALIDATION)
	idle.await(t, c, "can be stopped")
	if said := late.await(t, c, "leaves when epoch 1 settles"); strings.Contains(said, "can be stopped") {
		t.Errorf("with its claim on the record, the host is told %q", said)
	}
}

func TestLeaveNowSaysTheGoodbyeOfAHostAtWork(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Newcomers: 1})
	c.RunTo(1, pb.Phase_PHASE_WORK)
	leave := func(h *keepertest.Host, exit int, phrase string) {
		dir := folderOf(t, h)
		noError(t, os.WriteFile(filepath.Join(dir, "begun"), fmt.Appendf(nil, "%x 1", h.Network), 0o600))
		lock, err := disk.TryLock(dir)
		noError(t, err)
		defer lock.Close()
		expectOn(t, c, hostCommand(), exit, phrase, "leave", "--now", "--dir", dir)
	}
	leave(c.Hosts[0], 0, "are free then.\nKeep the host running")
	now, err := c.Client.Watch(t.Context(), &pb.WatchRequest{Host: c.Hosts[0].Public(), Rules: protocol.Version})
	if err != nil || !now.GetStanding().GetLeaving() {
		t.Errorf("the record has no goodbye: {%v}, %v", now.GetStanding(), err)
	}
	leave(c.Hosts[len(c.Hosts)-1], exitCode(pb.Refuse(pb.Reason_REASON_TOO_EARLY, "early")), "no goodbye counts")
}

func TestLeaveWaitsOutAnOutage(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Stop(1)
	leave := runHostOn(t, c, "leave", "--dir", folderOf(t, c.Hosts[0]))
	leave.await(t, c, "waits for them")
	c.Start(1)
	leave.await(t, c, "leaves when epoch 1 settles")
}

func TestLeaveWaitsForTheGoodbyeOfAMachineWithNoBond(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{}), t.TempDir()
	ownerKey := "--owner-key=" + filepath.Join(t.TempDir(), "owner.key")
	word := func(cmd *cobra.Command, args ...string) string {
		return strings.TrimSpace(expectOn(t, c, cmd, 0, "", args...))
	}
	word(creditCommand(), "--id", "a", "--name", "acme", word(ownerCommand(), ownerKey, "init"), "100000")
	word(hostCommand(), "init", "--dir", dir)
	word(ownerCommand(), ownerKey, "add", word(hostCommand(), "consent", "--dir", dir, "acme"), "5000")
	// While the folder is held, nobody says goodbye.
	lock, err := disk.TryLock(dir)
	noError(t, err)
	defer lock.Close()
	leave := runHostOn(t, c, "leave", "--dir", dir)
	leave.await(t, c, "leaves when epoch 1 settles")
	c.Play()
	leave.await(t, c, "leaves when epoch 2 settles")
}

func TestLeaveWaitsForTheGoodbyeOfAKeyWithWeightAndNoBond(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	first := keepertest.New(t, keepertest.Options{})
	first.Play()
	old := backupOf(t, first)
	for _, a := range old.GetAccounts() {
		a.Balance, a.Bond, a.Earnings = 0, 0, 0
	}
	c := keepertest.New(t, keepertest.Options{From: old})
	dir := folderOf(t, c.Hosts[0])
	// While the folder is held, nobody says goodbye.
	lock, err := disk.TryLock(dir)
	noError(t, err)
	defer lock.Close()
	leave := runHostOn(t, c, "leave", "--dir", dir)
	leave.await(t, c, "leaves when epoch 1 settles")
	c.RunTo(2, pb.Phase_PHASE_WORK)
	leave.await(t, c, "leaves when epoch 2 settles")
	// The last validators keep their weight, and have left all the same.
	for _, h := range c.Hosts {
		_, err := c.Client.PostGoodbye(t.Context(), &pb.PostGoodbyeRequest{Goodbye: h.Goodbye(&pb.Goodbye{Epoch: 2})})
		noError(t, err)
	}
	c.RunTo(3, pb.Phase_PHASE_WORK)
	leave.await(t, c, "can be stopped")
}

// fundedAfterItsGoodbye returns the folder of a machine that has left in epoch 1, and then got an allowance.
func fundedAfterItsGoodbye(t *testing.T) (*keepertest.Cluster, string) {
	c, keyFile := keepertest.New(t, keepertest.Options{}), filepath.Join(t.TempDir(), "owner.key")
	dir, _ := initHost(t)
	asOwner := func(args ...string) string {
		return strings.TrimSpace(expectOn(t, c, ownerCommand(), 0, "", append(args, "--owner-key", keyFile)...))
	}
	expectOn(t, c, creditCommand(), 0, "", "--id", "a", "--name", "acme", asOwner("init"), "100000")
	asOwner("add", "--name", "1", strings.TrimSpace(expectOn(t, c, hostCommand(), 0, "", "consent", "acme", "--dir", dir)), "30000")
	expectOn(t, c, hostCommand(), 0, "leaves when epoch 1 settles", "leave", "--now", "--dir", dir)
	asOwner("fund", "acme/1", "20000")
	return c, dir
}

func TestAMachineThatWasFundedAgainLeavesWhenTheCommandSays(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, dir := fundedAfterItsGoodbye(t)
	run := runHostOn(t, c, "leave", "--dir", dir)
	run.await(t, c, "leaves when epoch 1 settles")
	c.Play()
	run.await(t, c, "its owner has its funds")
}

func TestAMachineThatWasFundedAgainCanLeaveAgainAtOnce(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, dir := fundedAfterItsGoodbye(t)
	expectOn(t, c, hostCommand(), 0, "leaves when epoch 1 settles", "leave", "--now", "--dir", dir)
	c.Play()
	expectOn(t, c, hostCommand(), 0, "its owner has its funds", "leave", "--now", "--dir", dir)
}
