package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// expectOn runs a command against a cluster, and checks its exit code and that its output or error has a text.
func expectOn(t *testing.T, c *keepertest.Cluster, cmd *cobra.Command, wantCode int, wantText string, args ...string) string {
	t.Helper()
	cmd.SilenceUsage = true
	out, err := outputOf(cmd, append(args, "--network", c.Layout.Network())...)
	code, all := 0, out
	if err != nil {
		code, all = exitCode(err), out+err.Error()
	}
	if code != wantCode || !strings.Contains(all, wantText) {
		t.Errorf("%s %v exits %d with %q, want %d with %q", cmd.Name(), args, code, all, wantCode, wantText)
	}
	return out
}

func TestStatusSaysWhatTheRecordWaitsForAndVouchEndsTheWait(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	status := new(pb.NetworkStatus)
	err := protojson.Unmarshal([]byte(expectOn(t, c, statusCommand(), 0, "", "--json")), status)
	if err != nil || len(status.GetKeepers()) != 3 || status.GetEpoch().GetPhase() != pb.Phase_PHASE_WORK {
		t.Errorf("the status is %v (%v)", status, err)
	}
	operator := []string{"--operator-key", c.Layout.OperatorKey(), "--keeper"}
	expectOn(t, c, vouchCommand(), 0, "needs no vouching", append(operator, "1")...)
	for id := uint64(1); id <= 3; id++ {
		c.Stop(id)
	}
	c.Start(1)
	c.Start(2)
	c.Until("it asks to be vouched for", func() bool { return strings.Contains(c.Status(1).GetWaiting(), "vouch") })
	expectOn(t, c, statusCommand(), exitUnavailable, "vouch")
	expectOn(t, c, vouchCommand(), exitUnavailable, "keeper 3", append(operator, "3")...)
	expectOn(t, c, vouchCommand(), exitBadInput, "not the operator key", "--keeper", "1", "--operator-key", c.Layout.Keys(1).Path("signing.key"))
	expectOn(t, c, vouchCommand(), 0, "now counts", append(operator, "1")...)
	expectOn(t, c, vouchCommand(), 0, "now counts", append(operator, "2")...)
	c.Leader()
	expectOn(t, c, statusCommand(), 0, "unreachable")
}

func TestExportWritesAWholeFileOrNone(t *testing.T) {
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{}), t.TempDir()
	file := filepath.Join(dir, "epoch")
	expectOn(t, c, exportCommand(), exitBadInput, "only a settled epoch", "--epoch", "1", "--out", file)
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("a failed export left %v", left)
	}
	c.Play()
	expectOn(t, c, exportCommand(), exitBadInput, "not a regular file", "--epoch", "1", "--out", dir)
	expectOn(t, c, exportCommand(), 0, "Wrote epoch 1", "--epoch", "1", "--out", file)
	content, err := os.ReadFile(file)
	if err != nil || string(content) != expectOn(t, c, exportCommand(), 0, "", "--epoch", "1", "--out", "-") {
		t.Fatalf("the file differs from standard output (%v)", err)
	}
	last := new(pb.ExportResponse)
	for items := bytes.NewReader(content); items.Len() > 0 && err == nil; {
		err = protodelim.UnmarshalFrom(items, last)
	}
	if err != nil || last.GetAfter().GetEpoch() != 2 {
		t.Errorf("the export ends with %v (%v)", last, err)
	}
}

func TestKeeperRefusesBadFlagsAndBusyOrDamagedFolders(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	data := c.Layout.Data(1)
	expect := func(code int, text string, args ...string) {
		t.Helper()
		expectOn(t, c, keeperCommand(), code, text, append(args, "--keys", string(c.Layout.Keys(1)), "--data", data)...)
	}
	expect(exitBadInput, "loopback", "--pprof", ":0")
	expect(exitBadInput, "ID=HOST:PORT", "--peer", "two=127.0.0.1:1")
	expect(exitBadInput, "genesis", "--genesis", c.Layout.Authority())
	expect(exitBadInput, "address already in use")
	lock, err := disk.Lock(data)
	if err != nil {
		t.Fatal(err)
	}
	expect(exitBadInput, "in use by another process")
	files, err := filepath.Glob(filepath.Join(data, "log", "*"))
	for _, file := range files {
		err = errors.Join(err, os.WriteFile(file, bytes.Repeat([]byte("damage"), 1000), 0o600))
	}
	if err = errors.Join(err, lock.Close()); err != nil {
		t.Fatal(err)
	}
	expect(exitBadAnswer, "refill")
}
