package recordsim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// Keeper 3 forgets that it elected keeper 4.
func TestARestartedKeeperDoesNotHelpADeposedLeaderCommit(t *testing.T) {
	c := running(t, 5)
	c.backUp(3)
	c.partition([]uint64{1, 2})
	c.elect(4)
	c.propose(4, "x")
	c.partition([]uint64{1, 2, 3})
	c.rollBack(3)
	c.run(100)
	c.want(c.leads(1), "the story needs keeper 1 to think that it still leads")
	round := c.read(c.at(1))
	c.expectStuck(1)
	c.want(round != 0 && c.at(1).readsDone < round && len(c.at(1).reads) == 0, "the deposed leader's read did not fail")
	c.expectSurvival()
}

func TestMessagesForAnEarlierRunAreIgnored(t *testing.T) {
	c := running(t, 5)
	late := c.record(to(3))
	c.propose(1, "x")
	c.run(second)
	c.lose(nil)
	c.wipe(3)
	c.replay(*late)
	c.expectSurvival()
}

func TestColdStartNeedsAMajorityPlusOneAndSurvivesARollback(t *testing.T) {
	c := running(t, 5)
	c.backUp(3)
	c.partition([]uint64{1, 2, 3})
	c.propose(1, "x")
	c.stop(c.ids...)
	c.partition()
	c.rollBack(3)
	c.start(4, 5)
	c.expectStuck(4)
	c.expectWaiting(4, "keepers [1 2] are not heard from", "3 with a disk are here", "too few of those disks are vouched for")
	c.start(2)
	c.expectSurvival()
}

func TestFourGoodDisksDoNotWaitForAnOldOneToBeRefilled(t *testing.T) {
	c := running(t, 5)
	c.backUp(4)
	c.propose(1, "x")
	c.compact(0)
	c.stop(c.ids...)
	c.lose(is[*engine.Snapshot])
	c.start(1, 2, 3)
	c.rollBack(4)
	c.expectStuck(1)
	c.start(5)
	c.commit(5)
	c.want(c.status(4).Recovering, "the story needs keeper 4 to be unfilled")
	c.expectSurvival()
}

func TestVouchingForAMajorityEndsTheWait(t *testing.T) {
	c := running(t, 5)
	c.propose(1, "x")
	c.stop(c.ids...)
	c.start(3, 4, 5)
	c.vouch(3, 4)
	c.expectStuck(4)
	c.vouch(5)
	c.expectSurvival()
}

func TestWipedKeepersNeverFoundASecondRecord(t *testing.T) {
	c := running(t, 5)
	c.propose(1, "x")
	c.partition([]uint64{1})
	c.wipe(c.ids[1:]...)
	c.want(errors.Is(c.at(2).Vouch(), consensus.ErrEmptyDisk), "an empty disk was vouched for")
	c.expectStuck(2)
	c.want(engine.Bootstrap(c.at(1).log, c.ids) != nil, "bootstrapped over a record")
}

func TestAHalfFilledDiskStillCountsAsEmptyAfterARestart(t *testing.T) {
	c := running(t, 5)
	c.stop(4, 5)
	c.propose(1, "x")
	c.wipe(3)
	c.until("keeper 3 to be filled", func() bool { return c.has(3, "x") })
	c.stop(1, 2)
	c.start(2, 3, 4, 5)
	c.expectStuck(2)
	c.start(1)
	c.expectSurvival()
	c.stop(c.ids...)
	c.start(2, 3, 4, 5)
	c.expectSurvival()
}

func TestALoneKeeperRestartsByItself(t *testing.T) {
	c := running(t, 1)
	c.propose(1, "x")
	c.start(1)
	c.expectSurvival()
}

func TestADiskFromBeforeGrowthDoesNotRunAlone(t *testing.T) {
	for _, hasFloor := range []bool{true, false} {
		c := running(t, 1)
		c.backUp(1)
		c.changeTo(1, c.join(), c.join())
		c.propose(1, "x")
		c.partition([]uint64{1})
		if !hasFloor { // then only its network file names the others
			c.at(1).keys.Wipe()
		}
		c.rollBack(1)
		c.expectStuck(1)
		c.expectSurvival()
	}
}

// Here nothing outside the data folder names the newcomers, so only they can tell the old disk.
func TestALoneKeeperListensForTwoSecondsAfterARestart(t *testing.T) {
	c := running(t, 1)
	c.commit(1)
	c.start(1)
	c.keepProposing(2*second, 1)
	c.want(!c.has(1, "1 makes 0"), "it commits before a distant keeper could tell it that its disk is old")
	c.commit(1)
}

func TestAnEntryThatIsDamagedWhileItsKeeperRunsHaltsItAndNamesTheFile(t *testing.T) {
	c := running(t, 1)
	c.propose(1, "soon damaged")
	c.commit(1)
	c.start(1)
	k := c.at(1)
	names, err := k.disk.List()
	for _, name := range names {
		data, readErr := disk.ReadFile(k.disk, name)
		err = errors.Join(err, readErr)
		if at := bytes.Index(data, []byte("soon damaged")); at >= 0 {
			file, editErr := k.disk.Edit(name)
			c.want(editErr == nil, "%v", editErr)
			_, editErr = file.WriteAt([]byte("now!"), int64(at))
			err = errors.Join(err, editErr)
		}
	}
	c.want(err == nil, "%v", err)
	k.Tick()
	_, err = k.Output()
	c.want(err != nil && strings.Contains(err.Error(), ".segment is damaged"), "the node gave %v", err)
}

// The power fails just as a lone keeper confirms an entry, and any one byte of its log is then found damaged.
func TestDamageToAConfirmedEntrysLockIsNoTornWrite(t *testing.T) {
	c := running(t, 1)
	k := c.at(1)
	k.writeMs = 5
	c.offer(1, "x")
	c.until("the commit", func() bool { return c.has(1, "x") })
	lock := new(k.State()).LockHead()
	c.stop(1)
	names, err := k.disk.List()
	c.want(err == nil, "%v", err)
	segments := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".segment") })
	name := slices.Max(segments)
	data, err := disk.ReadFile(k.disk, name)
	c.want(err == nil, "%v", err)
	for at := len(data) - 1; at >= 0; at -= sectorBytes {
		damaged, flipped := k.disk.Clone(), bytes.Clone(data)
		flipped[at] ^= 1
		c.want(disk.WriteFile(damaged, name, flipped) == nil, "the disk takes no write")
		log, err := wal.Open(damaged, logOptions)
		if err != nil {
			continue
		}
		if node, err := engine.NewNode(c.configure(k, log)); err == nil && new(node.State()).LockHead() != lock {
			t.Fatalf("with byte %d of %d damaged, the keeper starts without its lock", at, len(data))
		}
	}
}

func TestAKeeperThatDropsALoggedEntryCatchesUpByASnapshot(t *testing.T) {
	c := running(t, 3)
	isUnbearable := func(item engine.Item) bool { return string(item.Data) == "unbearable" }
	c.lose(func(m engine.Message) bool { return m.To == 3 && slices.ContainsFunc(m.Items(), isUnbearable) })
	c.propose(1, "unbearable")
	c.commit(1)
	c.run(second)
	c.want(!c.has(3, "unbearable"), "nothing was dropped")
	c.compact(0)
	c.commit(1)
	c.compact(0)
	c.commit(3)
}

func TestAFailedOrLostTransferIsTriedAgain(t *testing.T) {
	c := running(t, 3)
	c.propose(1, "x")
	c.compact(0)
	c.wipe(3)
	c.at(3).refusal = errNoRoom
	c.until("two tries", func() bool { return c.counts["snapshot transferred"] == 2 })
	c.expectWaiting(3, "no room")
	c.at(3).refusal = nil
	c.lose(is[*engine.Snapshot])
	c.run(5 * second)
	c.expectSurvival()
}

func TestASnapshotThatIsLostIsSentAgain(t *testing.T) {
	c := running(t, 3)
	c.commit(1)
	c.compact(1)
	c.wipe(3)
	lost := 0
	c.lose(func(m engine.Message) bool {
		loses := is[*engine.Snapshot](m) && lost < 3
		lost += btoi(loses)
		return loses
	})
	c.settle()
	c.want(lost == 3, "%d snapshots were lost", lost)
}

func TestASnapshotIsTakenAfterAllWhoSignedItButTheLeaderHaveStopped(t *testing.T) {
	c := running(t, 5)
	c.partition([]uint64{4, 5})
	c.run(5 * second)
	c.propose(1, "x")
	c.compact(0)
	c.stop(2, 3)
	c.expectSurvival()
	c.want(c.counts["snapshot transferred"] > 0, "keeper 4 needed no snapshot")
}

func TestEntriesKeptForASlowFollowerAreNotAppliedTwice(t *testing.T) {
	c := running(t, 3)
	c.lose(to(3))
	c.propose(1, "x")
	c.compact(0)
	c.start(1)
	c.expectSurvival()
	c.want(c.counts["snapshot transferred"] <= 1, "snapshots were sent again and again")
}

func TestADeafFollowerDoesNotKeepTheLeaderFromDiscardingItsLog(t *testing.T) {
	c := running(t, 3)
	c.lose(to(2))
	c.keepProposing(5*second, 3)
	index := c.commit(3).index
	c.compact(0)
	first, err := c.at(1).log.FirstIndex()
	c.want(err == nil && first > index && c.leads(1), "after a snapshot at %d, keeper 1's log begins at %d", index, first)
}

func TestStatusSaysHowFarTheDiskReaches(t *testing.T) {
	c := running(t, 3)
	reaching := func(s *state) consensus.DiskEnd {
		return consensus.DiskEnd{Index: s.index, Term: c.status(1).Term, Stamp: s.stamp}
	}
	expect := func(id uint64, want consensus.DiskEnd) {
		t.Helper()
		c.want(c.status(id).Disk == want, "keeper %d's disk reaches %+v, want %+v", id, c.status(id).Disk, want)
	}
	old := reaching(c.commit(3))
	c.backUp(3)
	latest := reaching(c.commit(3))
	c.stop(1)
	c.partition([]uint64{2}, []uint64{3})
	expect(3, latest)
	c.start(2)
	expect(2, latest)
	c.rollBack(3)
	expect(3, old)
	c.wipe(3)
	expect(3, consensus.DiskEnd{})
}

// The same old disk must not lose a commit on any roster. Six keepers also bear two.
func TestOldDisksUndoNoCommit(t *testing.T) {
	for _, s := range []Setting{{Keepers: 2, OldDisks: 1}, {Keepers: 3, OldDisks: 1}, {Keepers: 4, OldDisks: 2}, {Keepers: 6, OldDisks: 2}, {Keepers: 7, OldDisks: 1}} {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			c := newCluster(t, s, 1).ledByFirst()
			majority := c.ids[:majorityOf(s.Keepers)]
			keeping, forgetting := majority[:len(majority)-s.OldDisks], majority[len(majority)-s.OldDisks:]
			for _, id := range forgetting {
				c.backUp(id)
			}
			c.partition(majority)
			c.propose(1, "x")
			c.partition(keeping)
			for _, id := range forgetting {
				c.rollBack(id)
			}
			c.expectStuck(forgetting[0])
			c.expectSurvival()
		})
	}
}
