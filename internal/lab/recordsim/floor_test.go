package recordsim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/consensustest"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

// moment returns images of all keepers.
func (c *cluster) moment() map[uint64]image {
	c.takeImages()
	return c.past.moments[len(c.past.moments)-1]
}

// growTo adds one keeper after another, and commits "x".
func (c *cluster) growTo(size int) {
	for len(c.ids) < size {
		c.join()
		c.changeTo(c.ids...)
	}
	c.propose(2, "x")
	c.run(second)
}

func (c *cluster) putBackDisk(id uint64, then map[uint64]image) {
	c.world.rollBack(c.at(id), then[id].disk)
	c.restart(c.at(id))
}

func (c *cluster) putBackMachine(id uint64, then map[uint64]image) {
	c.at(id).keys, c.at(id).file = then[id].keys.Clone(), then[id].file
	c.putBackDisk(id, then)
}

func TestTwoOldDisksOfAPairServeNothingAndAreRefilled(t *testing.T) {
	for _, compacts := range []bool{false, true} {
		c := running(t, 2)
		then := c.moment()
		c.growTo(6)
		if compacts {
			c.compact(0)
		}
		c.partition([]uint64{1, 2})
		c.putBackDisk(1, then)
		c.putBackDisk(2, then)
		c.expectStuck(1)
		c.expectWaiting(1, "old copy", "[1 2 3 4 5 6]")
		c.want(errors.Is(c.at(1).Vouch(), consensus.ErrOldDisk), "a disk below its floor was vouched for")
		c.expectSurvival()
	}
}

// withOldLiar returns six keepers, of whom the first lies. It also returns a moment at which the roster had a size, and a snapshot with two seals.
func withOldLiar(t *testing.T, size int) (*cluster, map[uint64]image) {
	c := running(t, size)
	c.join()
	c.commit(1)
	c.compact(0)
	then := c.moment()
	c.changeTo(c.ids...)
	c.growTo(6)
	c.turn(1)
	c.run(second)
	return c, then
}

// emptyVictim wipes keeper 2, or adds a newcomer. For now it hears only the liar, which shows it an old disk.
func (c *cluster) emptyVictim(then map[uint64]image, isNew bool) uint64 {
	if !isNew {
		c.liar.goBack(then, setOf(2))
		c.net.partition(setOf(2))
		c.wipe(2)
		return 2
	}
	const id = 7
	c.liar.goBack(then, setOf(id))
	c.net.partition(setOf(id))
	c.ids = append(c.ids, id)
	c.addKeeper(id, memdisk.New())
	c.commitOrder(consensus.Members{Voters: idsUpTo(6), Joining: []uint64{id}})
	return id
}

func (c *cluster) expectFilled(id uint64) {
	c.t.Helper()
	c.liar.fallSilent()
	c.net.partition()
	c.lose(nil)
	c.until("the keeper to be filled", func() bool { return c.has(id, "x") && !c.status(id).Recovering })
}

func TestALiarThatWasOnceAloneFillsNobodyWithItsOwnRecord(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		c, then := withOldLiar(t, 1)
		victim := c.emptyVictim(then, isNew)
		c.run(5 * second)
		c.want(c.status(victim).Commit > 0 && c.status(victim).Recovering, "keeper %d has not taken the old snapshot, or serves", victim)
		c.expectFilled(victim)
	}
}

func TestALiarThatWasOneOfAPairHaltsNobody(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		c, then := withOldLiar(t, 2)
		c.changeBeats(func(_ uint64, b *engine.Beat) { b.Shared.Hash[0]++ })
		victim := c.emptyVictim(then, isNew)
		c.run(5 * second)
		c.want(c.status(victim).Commit > 0, "keeper %d has not taken the old snapshot", victim)
		c.expectFilled(victim)
	}
}

// forgeSnapshots puts a false one with some keepers' seals in the place of each that is sent, and counts them.
func (c *cluster) forgeSnapshots(sealers ...uint64) (forged *int) {
	forged = new(int)
	c.lose(func(m engine.Message) bool {
		if s, is := m.Body.(*engine.Snapshot); is {
			s.State, s.Seals = []byte("made up"), nil
			for _, id := range sealers {
				seal := engine.Seal{Keeper: id, Hash: s.Hash()}
				copy(seal.Signature[:], consensustest.Keys(id).Sign(seal.Hash[:]))
				s.Seals = append(s.Seals, seal)
			}
			*forged++
		}
		return false
	})
	return forged
}

// Keepers 3 and 4 are replaced, and run on. Keeper 7 is a newcomer.
func TestARetiredKeySealsNoSnapshot(t *testing.T) {
	for _, try := range []struct {
		victim  uint64
		sealers []uint64
	}{{2, []uint64{1, 4}}, {7, []uint64{3, 4}}, {7, []uint64{1, 4}}} {
		c, victim := running(t, 4), try.victim
		c.changeTo(1, 2, c.join(), c.join())
		c.propose(1, "x")
		c.compact(0)
		forged := c.forgeSnapshots(try.sealers...)
		if victim == 2 {
			c.wipe(victim)
		} else {
			c.ids = append(c.ids, c.addKeeper(victim, memdisk.New()).id)
			c.commitOrder(consensus.Members{Voters: c.lastOrder().Voters, Joining: []uint64{victim}})
		}
		c.run(5 * second)
		c.want(*forged > 0 && c.status(victim).Commit == 0, "keeper %d was sent %d false snapshots, and has entries", victim, *forged)
		c.lose(nil)
		c.until("the keeper to be filled", func() bool { return c.has(victim, "x") })
	}
}

// pairWithLeaversSeal returns a pair whose snapshot has its second seal from a keeper that has since left,
// and a moment before that one joined. Keeper 1 has stored keeper 2's seal in its place only if it renews.
func pairWithLeaversSeal(t *testing.T, renews bool) (*cluster, map[uint64]image) {
	c := running(t, 2)
	then := c.moment()
	c.growTo(3)
	c.stop(2)
	c.run(2 * second)
	c.commit(1)
	c.compact(0)
	c.start(2)
	c.settle()
	if !renews {
		c.lose(withoutSeal)
	}
	c.changeTo(1, 2)
	c.run(second)
	c.stop(3)
	c.start(1)
	return c, then
}

func TestAPairBearsAnOldDiskAfterAThirdKeeperHasLeft(t *testing.T) {
	c, then := pairWithLeaversSeal(t, false)
	c.putBackDisk(2, then)
	c.expectSurvival()

	c, then = pairWithLeaversSeal(t, true)
	c.putBackMachine(2, then)
	c.expectSurvival()
}

func TestKnownIssueAPairStallsOnAnOldMachineAndALeaversSeal(t *testing.T) {
	c, then := pairWithLeaversSeal(t, false)
	c.putBackMachine(2, then)
	c.lose(nil)
	c.run(30 * second)
	knownbug.Want(t, c.has(2, "x"), "keeper 2 is not filled: %s", c.status(2).Waiting)
	c.at(2).keys = c.at(1).keys.Clone() // the remedy is the other's floor
	c.start(2)
	c.expectSurvival()
}

// Keeper 2 has been replaced, so keeper 1 is the only faulty one of six. The two go back to when they were a pair.
func TestALiarAndARetiredKeyFillNoNewcomerAsAFormerPair(t *testing.T) {
	c := running(t, 2)
	c.join()
	c.commit(1)
	c.lose(withoutSeal) // so keeper 1 stores the seal of keeper 3
	c.compact(0)
	then := c.moment()
	c.changeTo(c.ids...)
	c.growTo(6)
	c.changeTo(1, 3, 4, 5, 6, c.join())
	c.setting.OldDisks = 2 // which a pair does not bear
	const newcomer = 8
	c.partition([]uint64{1, 2, newcomer})
	c.putBackMachine(1, then)
	c.putBackMachine(2, then)
	c.order(consensus.Members{Voters: c.lastOrder().Voters, Joining: []uint64{newcomer}})
	c.ids = append(c.ids, c.addKeeper(newcomer, memdisk.New()).id)
	c.commit(1)
	c.propose(1, "false")
	c.world.run(5 * second)
	c.want(c.has(1, "false") && c.status(newcomer).Commit > 0, "the pair has no record of its own, or the newcomer lacks their true snapshot")
	c.want(!c.has(newcomer, "false"), "the newcomer has taken the pair's own record")

	c.stop(1)
	c.stop(2)
	c.partition()
	c.commitOrder(c.lastOrder().Members) // only the pair had it
	c.until("the newcomer to be filled", func() bool { return c.has(newcomer, "x") && !c.status(newcomer).Recovering })
}

// The only snapshot is from before keeper 2 was replaced, so the newcomer passes through rosters that rest on its key.
func TestANewcomerPassesARetiredKeysRostersBesideAKeeperThatIsDown(t *testing.T) {
	for _, size := range []int{3, 4, 6} {
		for _, down := range []uint64{1, 3, 4} {
			c := running(t, 2)
			c.join()
			c.commit(1)
			c.compact(0)
			c.changeTo(c.ids...)
			c.growTo(size)
			c.changeTo(slices.DeleteFunc(append(slices.Clone(c.ids), c.join()), func(id uint64) bool { return id == 2 })...)
			c.stop(2)
			c.stop(down)
			c.setDelay(100)
			c.run(10 * second)
			newcomer := c.join()
			c.until("the newcomer to be filled", func() bool { return c.has(newcomer, "x") && !c.status(newcomer).Recovering })
		}
	}
}

// withoutSeal takes the seal out of keeper 2's beats, as if it had yet to make the snapshot.
func withoutSeal(m engine.Message) bool {
	if beat, is := m.Body.(*engine.Beat); is && m.From == 2 {
		beat.Seal = engine.Seal{}
	}
	return false
}

// Only the old disk's keeper has had the commit that raised its floor, and the others cannot make it again without that keeper.
func TestAFloorThatOnlyOneKeeperHasReachedStopsNothing(t *testing.T) {
	c := running(t, 2)
	c.propose(1, "x")
	c.join()
	then := c.moment()
	c.lose(func(m engine.Message) bool { return m.To == 3 || m.To == 2 && hidesClosingsCommit(c, m) })
	c.changeTo(c.ids...)
	c.want(len(c.at(2).State().Generation.Roster) == 2, "keeper 2 has the commit")
	c.putBackDisk(1, then)
	c.expectSurvival()
}

func TestAPowerCutAtAnyStepOfWritingTheFloorStopsNothing(t *testing.T) {
	for steps := range 8 {
		c := running(t, 2)
		c.propose(1, "x")
		c.join()
		for _, id := range c.ids {
			c.at(id).keys.StopAfter(steps)
		}
		c.order(consensus.Members{Voters: c.ids})
		c.offer(1, c.lastOrder().item())
		c.world.run(5 * second)
		c.broken = nil // a keeper exits when its write fails
		for _, id := range c.ids {
			c.at(id).halt = nil
			c.at(id).keys.Crash(c.rand)
		}
		c.start(c.ids...)
		c.expectSurvival()
	}
}

func TestAPairThatWasOnceAloneBearsAnOldDisk(t *testing.T) {
	c := running(t, 2)
	then := c.moment()
	c.changeTo(1)
	c.stop(2)
	c.join()
	c.changeTo(1, 3)
	c.propose(1, "x")
	c.putBackDisk(1, then)
	c.expectSurvival()
}

func TestADiskThatHasLeftItsFloorsChainHalts(t *testing.T) {
	c := running(t, 1)
	then := c.moment()
	c.growTo(3)
	c.setting.OldDisks = 1 // which a lone keeper does not bear
	present := c.at(1).keys
	c.partition([]uint64{1})
	c.putBackMachine(1, then)
	for c.status(1).Commit <= c.status(2).Commit {
		c.commit(1)
	}
	c.run(2 * second)
	c.at(1).keys = present
	c.start(1)
	c.run(second)
	c.want(errors.Is(c.at(1).halt, engine.ErrForked), "keeper 1 ended with %v", c.at(1).halt)
}

func TestTwoOldMachinesOfAPairHaltNoOtherKeeper(t *testing.T) {
	c := running(t, 2)
	then := c.moment()
	c.growTo(6)
	c.setting.OldDisks = 2 // which a pair does not bear
	c.partition([]uint64{1, 2})
	c.putBackMachine(1, then)
	c.putBackMachine(2, then)
	c.commit(1)
	c.partition()
	c.run(5 * second)
	c.want(slices.Equal(c.up(), []uint64{3, 4, 5, 6}), "the keepers %v run", c.up())
}

func TestAnOldDiskShowsWhereItEndedUntilItHasRejoined(t *testing.T) {
	c := running(t, 3)
	c.backUp(1)
	ended := c.status(1).Disk
	for i := range 5 {
		c.propose(2, fmt.Sprint(i))
	}
	c.propose(2, "x")
	c.stop(2)
	c.rollBack(1)
	for range 3 {
		c.run(3 * second)
		c.want(c.has(1, "x") && c.status(1).Disk == ended, "keeper 1 shows %+v, and ended at %+v", c.status(1).Disk, ended)
		c.start(1)
	}
	c.want(disk.WriteFile(c.at(1).disk, "disk-end", []byte("damaged")) == nil, "cannot damage the file")
	c.at(1).ended = consensus.DiskEnd{Index: 1}
	c.start(1, 2)
	c.want(c.status(1).Disk.Stamp == 0, "with a damaged file, keeper 1 shows %+v", c.status(1).Disk)
	c.expectSurvival()
	c.run(second)
	reached := c.status(1).Disk
	c.start(1)
	c.want(c.status(1).Disk == reached && reached.Index > ended.Index, "keeper 1 shows %+v after it has rejoined", c.status(1).Disk)
}

// Its Machine can tell a fork behind a snapshot only by the last entry that it has.
func TestAKeeperAppliesItsOwnLogBeforeItJudgesASnapshot(t *testing.T) {
	c := running(t, 3)
	c.propose(1, "x")
	c.run(2 * second)
	c.stop(3)
	c.run(2 * second)
	c.commit(1)
	c.compact(0)
	c.at(3).machineHangs = true
	c.start(3)
	c.run(5 * second)
	c.want(c.counts["snapshot transferred"] == 0, "keeper 3 has judged a snapshot while it lacked x")
	c.at(3).machineHangs = false
	c.expectSurvival()
	c.want(c.counts["snapshot transferred"] == 1, "keeper 3 needed no snapshot")
}
