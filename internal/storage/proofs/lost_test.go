package proofs

import (
	"bytes"
	"syscall"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
)

func TestAProofIsLostOnlyOnceEveryKeeperHasSaidThatItLacksIt(t *testing.T) {
	c := newCluster(t, 3)
	m := c.machines[0]
	c.machines[2].paused = true
	m.store.Logged(epoch, []Digest{{1}, {1}})
	m.store.Refill(epoch)
	c.wait(2 * fetchLimit)
	if progress := m.store.Progress(); progress.Done() {
		t.Fatalf("one keeper has not answered, and it is at %+v", progress)
	}
	c.machines[2].paused = false
	c.until("the refill ended", func() bool { return m.store.Progress().Done() })
	c.machines[2].paused = true
	c.wait(2 * fetchLimit)
	if progress := m.store.Progress(); !progress.Done() || progress.Unfound == 0 {
		t.Errorf("it is at %+v", progress)
	}
}

func TestProofsOutOfReachComeByWayOfAnotherKeeper(t *testing.T) {
	c := newCluster(t, 3)
	holder, between, empty := c.machines[0], c.machines[1], c.machines[2]
	between.store = nil
	c.save(100, holder)
	c.start(between)
	empty.disk.Wipe()
	empty.unreached = []uint64{holder.id}
	c.start(empty)
	c.refill(empty)
	if held := c.holds(empty); held != len(c.saved) {
		t.Errorf("it has %d proofs", held)
	}
}

func TestAHandoverWaitsForASlowKeeperButNotForOneThatIsGone(t *testing.T) {
	for _, gone := range []bool{false, true} {
		c := newCluster(t, 1)
		old := c.machines[0]
		c.save(10, old)
		next := c.add()
		c.keepers = Keepers{Roster: []uint64{next.id}, Leaving: c.keepers.Roster}
		old.readsHang, old.paused = true, gone
		done := false
		next.store.HandOver(func(err error) { done = must(true, err) })
		c.wait(handoverPatience + 2*fetchLimit)
		if done != gone {
			t.Fatalf("the holder is gone: %v, and the handover has ended: %v", gone, done)
		}
		if !gone {
			old.readsHang = false
			c.until("the handover ended", func() bool { return done })
			c.expectCopies(1, 1)
		}
	}
}

func TestProofsThatAKilledRunLeftUnsyncedAreMadeDurable(t *testing.T) {
	c := newCluster(t, 1)
	m := c.machines[0]
	c.save(5, m)
	dir := must(m.disk.Sub("openings"))
	name := must(dir.List())[0]
	content := must(disk.ReadFile(dir, name))
	m.disk.Wipe()
	must(must(must(m.disk.Sub("openings")).Create(name)).WriteAt(content, 0))
	m.disk.Kill()
	c.start(m)
	c.refill(m)
	c.cutPower(nil)
	c.expectCopies(1, 1)
}

// badSectors fails every read of the files that were there before it.
type badSectors struct{ disk.FS }

type unreadable struct{ disk.File }

func (d badSectors) Edit(name string) (disk.File, error) {
	file, err := d.FS.Edit(name)
	return unreadable{file}, err
}

func (unreadable) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestAnUnreadableCopyIsFetchedAgain(t *testing.T) {
	c := newCluster(t, 3)
	m := c.machines[0]
	c.save(20, m)
	c.start(m)
	m.store.files.dir = badSectors{m.store.files.dir}
	c.gather(m)
}

func TestATornSectorOfTheNextWriteRuinsNoSavedProof(t *testing.T) {
	for _, sector := range []int64{512, 4096} {
		c := newCluster(t, 1)
		m := c.machines[0]
		c.save(5, m)
		dir := must(m.disk.Sub("openings"))
		file := must(dir.Edit(must(dir.List())[0]))
		must(file.WriteAt(bytes.Repeat([]byte{0xff}, int(sector)), must(file.Size())/sector*sector))
		m.disk.Kill()
		c.start(m)
		c.refill(m)
		c.expectCopies(1, 1)
	}
}
