package main

import (
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestVouchingForADiskThatEndsEarlyNeedsForce(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := stoppedWithAnOldDisk(t)
	vouch := func(code int, want string, flags ...string) {
		t.Helper()
		expectOn(t, c, vouchCommand(), code, want, append(flags, "--operator-key", c.Layout.OperatorKey())...)
	}
	vouch(exitBadInput, "before keeper 2's", "--keeper", "1")
	vouch(0, "now counts", "--keeper", "2")
	vouch(0, "now counts", "--keeper", "1", "--force")
}

// withOwnNetworkFiles gives each keeper a network file of its own, which it is slow to write.
func withOwnNetworkFiles() func(uint64, *keeper.Config) {
	const writing = 500 * time.Millisecond
	var files sync.Map
	return func(id uint64, config *keeper.Config) {
		if file, written := files.Load(id); written {
			config.Network = file.(*pb.Network)
		}
		first := config.Network
		config.OnRoster = func(roster *pb.Roster) error {
			time.Sleep(writing)
			files.Store(id, client.WithRoster(first, roster))
			return nil
		}
	}
}

func TestOnlyTheNewKeyVouchesAfterAnOutageThatFollowsAReplacement(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: withOwnNetworkFiles()})
	path, firstFile := c.Layout.OperatorKey(), textOf(t, c.Layout.Network())
	expectOn(t, c, keysCommand(), 0, "is now", "replace")
	for id := uint64(1); id <= 3; id++ {
		c.Stop(id)
	}
	c.Start(1)
	c.Start(2)
	c.Until("it asks to be vouched for", func() bool { return strings.Contains(c.Status(1).GetWaiting(), "vouch") })

	// The operator's files are put back to what a replacement leaves if it is cut short after its order.
	noError(t, os.Rename(path, path+keys.NextSuffix))
	noError(t, keys.Save(path, c.Operator.Key))
	noError(t, os.WriteFile(c.Layout.Network(), []byte(firstFile), 0o600))
	for _, id := range []string{"1", "2"} {
		expectOn(t, c, vouchCommand(), exitBadInput, "cut short", "--keeper", id)
		expectOn(t, c, vouchCommand(), 0, "now counts", "--keeper", id, "--operator-key", path+keys.NextSuffix)
	}
	c.Leader()
	expectOn(t, c, keysCommand(), 0, "is now", "replace")
	expectOn(t, c, keysCommand(), 0, "so far: 2", "list")
}

func TestADiskThatStoppedWhileTheRecordWasIdleDoesNotLookOld(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	expectOn(t, c, holdCommand(), 0, "Epoch 2 will not begin")
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	c.Vote(e, c.Hosts...)
	c.RunTo(2, pb.Phase_PHASE_WAITING)
	c.Until("keeper 1 has the epoch", func() bool { return c.Status(1).GetEpoch().GetNumber() == 2 })
	const idle = 10 * time.Minute
	settled := c.Answer(1).GetDiskStamp()
	c.Advance(idle)
	c.Until("its disk shows that it ran", func() bool { return c.Status(1).GetDiskStamp() > settled+(idle-core.IdleTick).Milliseconds() })
	// From here on the clock stands still, so all three keepers stop at the same moment.
	c.Stop(1)
	openAccount(t, c, "new", "new", "1")
	awaitVouching(c, 1, 2)
	expectOn(t, c, vouchCommand(), 0, "now counts", "--keeper", "1")
}

func TestTheTimeBetweenIdleTicksIsNotHeldAgainstADisk(t *testing.T) {
	for gap, want := range map[time.Duration]time.Duration{core.IdleTick: 0, core.IdleTick + time.Minute: time.Minute} {
		early := &pb.GetStatusResponse{DiskIndex: 7, DiskStamp: 1000, Epoch: &pb.Epoch{Phase: pb.Phase_PHASE_WAITING}}
		if got, said := diskLag(early, []*pb.GetStatusResponse{early, {DiskIndex: 9, DiskStamp: 1000 + gap.Milliseconds()}}); got != want {
			t.Errorf("a gap of %v counts as %v: %s", gap, got, said)
		}
	}
}
