package keeper_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func expectHaltForGood(t *testing.T, c *keepertest.Cluster, id uint64, phrase string) {
	t.Helper()
	if err := c.Halt(id); !errors.Is(err, engine.ErrForked) || !strings.Contains(err.Error(), phrase) {
		t.Fatalf("it halted with %v", err)
	}
	if _, err := keeper.Open(c.Config(id)); err == nil || !strings.Contains(err.Error(), "has halted before") {
		t.Errorf("its next start gives %v", err)
	}
}

func TestTwoKeepersBulletinsOfAnotherEntryHaltAKeeperForGood(t *testing.T) {
	var k *keeper.Keeper
	c := keepertest.New(t, keepertest.Options{Opened: func(opened *keeper.Keeper) { k = opened }})
	contradict := func(index, generation uint64) {
		others := &pb.Bulletin{Index: index, Stamp: 2, Generation: generation, Signatures: []*pb.KeeperSignature{{Keeper: 2}, {Keeper: 3}}}
		k.ReportContradiction(bulletins.Contradiction{Own: &pb.Bulletin{Index: index, Stamp: 1, Generation: 2}, Others: others})
	}
	contradict(7, 1) // under an earlier roster, which halts nobody
	contradict(8, 2)
	expectHaltForGood(t, c, 1, "another entry 8")
}

// forkBehindASnapshot leaves keeper 1 of three down, with a disk of another history.
// The others have compacted past the fork, so only their archive shows it.
func forkBehindASnapshot(t *testing.T, c *keepertest.Cluster) {
	ids, copies := []uint64{1, 2, 3}, map[uint64]*memdisk.Disk{}
	restart := func(between func(id uint64)) {
		for _, id := range ids {
			c.Stop(id)
		}
		for _, id := range ids {
			between(id)
			c.Start(id)
		}
	}
	restart(func(id uint64) { copies[id] = c.Disk(id).Clone() })
	c.Seal(c.Hosts...)
	c.Until("keeper 1 has the seal", func() bool { return c.Status(1).GetEpoch().GetPhase() != pb.Phase_PHASE_WORK })
	c.Stop(1)
	forked := c.Disk(1).Clone()
	c.Advance(time.Second) // so that no entry of the other history has the same stamp
	restart(func(id uint64) { c.SetDisk(id, copies[id]) })
	playArchived(t, c, 3, ids...)
	c.Stop(1)
	c.SetDisk(1, forked)
}

func TestASnapshotOfAnotherHistoryHaltsAKeeperForGood(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	forkBehindASnapshot(t, c)
	c.Start(1)
	expectHaltForGood(t, c, 1, "lacks this keeper's entry")
}

// slowReplay applies no entry until a snapshot has been prepared, or the keeper has had ample time to ask for one.
type slowReplay struct {
	consensus.Machine
	held    context.Context
	release func()
}

func (m *slowReplay) Apply(e consensus.Entry) error {
	<-m.held.Done()
	return m.Machine.Apply(e)
}

func (m *slowReplay) Prepare(ctx context.Context, from uint64, snapshot []byte) error {
	err := m.Machine.Prepare(ctx, from, snapshot)
	if err == nil {
		m.release()
	}
	return err
}

func TestAKeeperThatIsReplayingHaltsOnAForkBehindASnapshot(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var slow *slowReplay
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(_ uint64, config *keeper.Config) {
		if slow != nil {
			config.NewReplica = func(inner consensus.Config) (keeper.Replica, error) {
				slow.Machine, inner.Machine = inner.Machine, slow
				return keeper.NewReplica(inner)
			}
		}
	}})
	forkBehindASnapshot(t, c)
	slow = new(slowReplay)
	slow.held, slow.release = context.WithTimeout(t.Context(), 3*time.Second)
	defer slow.release()
	c.Start(1)
	expectHaltForGood(t, c, 1, "lacks this keeper's entry")
}

func floorOf(t *testing.T, c *keepertest.Cluster, id uint64) string {
	floors := get(filepath.Glob(c.Layout.Keys(id).Path("floor.*")))
	if len(floors) != 1 {
		t.Fatalf("the key folder has the floors %v", floors)
	}
	return floors[0]
}

func TestADamagedFloorIsNamed(t *testing.T) {
	c := keepertest.New(t, keepertest.Options{})
	c.Stop(1)
	floor := floorOf(t, c, 1)
	stored := get(os.ReadFile(floor))
	stored[len(stored)/2] ^= 1
	if err := os.WriteFile(floor, stored, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := keeper.Open(c.Config(1)); err == nil || !strings.Contains(err.Error(), floor) || strings.Contains(err.Error(), "aside") {
		t.Errorf("a start gives %v", err)
	}
}
