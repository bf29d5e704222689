package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueALeaderMakesLookUpsStale(t *testing.T) {
	stale := readsStale(t, 5, func(m Message) bool { return m.To == 5 && (m.From == 2 || m.From == 3) })
	knownbug.Want(t, !stale, "a follower that hears neither of two others reads without an entry that they have committed")
}

// Its entries are no part of the record, and it alone has ever held them.
func TestKnownIssueANeededLeaderForgesABacklog(t *testing.T) {
	c := naming(t, 3)
	c.partition([]uint64{1})
	c.stop(3)
	for i := range 15 {
		c.propose(1, large(fmt.Sprint("junk ", i)))
	}
	c.run(3 * time.Second)
	c.nearlyUseUpRations(2)
	c.sides = nil
	c.run(5 * time.Second)
	knownbug.Want(t, c.junkBytesOn(2) <= 4*leftBytes, "keeper 2 took %d bytes", c.junkBytesOn(2))
}

func TestKnownIssueAKeeperThatLiesAboutItsLogUndoesACommit(t *testing.T) {
	c := running(t, 5)
	c.halts = map[uint64]error{}
	c.backUp(3)
	c.partition([]uint64{4, 5})
	if c.propose(1, "x"); !c.keepers[1].journal.has("x") {
		t.Fatal("nothing was committed")
	}
	c.partition([]uint64{1, 2})
	c.rollBack(3)
	must(0, c.keepers[3].Vouch())
	c.commit(4)
	knownbug.Want(t, c.keepers[4].journal.has("x"), "two sound keepers went on without a committed entry")
}

func TestKnownIssueMissedWrongClocksDeposeASoundLeader(t *testing.T) {
	c := running(t, 5)
	c.partition([]uint64{4, 5})
	for _, skewMs := range []int64{3_600_000, 0} {
		for _, id := range c.ids[:3] {
			c.keepers[id].skewMs = skewMs
		}
		c.run(5 * time.Second)
		c.commit(1)
	}
	c.sides = nil
	c.stop(2, 3)
	c.keepProposing(10*time.Second, 1)
	knownbug.Want(t, len(c.keepers[4].deposed()) == 0, "two followers that were cut off have deposed %v for its stamps", c.keepers[4].deposed())
}
