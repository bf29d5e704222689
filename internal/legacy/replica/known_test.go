package replica

import (
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// Keepers 4 and 5 get just the messages that they would if 2 and 3 were down, and must then serve.
func TestKnownIssueALeaderMakesLookUpsStale(t *testing.T) {
	stale := readsStale(t, 5, func(m Message) bool { return m.To >= 4 && (m.From == 2 || m.From == 3) })
	knownbug.Want(t, !stale, "two followers that hear neither of the others read without an entry that those have committed")
}

// Keeper 4 could pass on what it hears.
func TestKnownIssueALeaderMakesLookUpsStaleBesideTwoBadLinks(t *testing.T) {
	stale := readsStale(t, 5, func(m Message) bool { return m.To == 5 && (m.From == 2 || m.From == 3) })
	knownbug.Want(t, !stale, "a follower that hears neither of two others reads without an entry that they have committed")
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

func TestKnownIssueMissedWrongClocksStopABareMajority(t *testing.T) {
	testmode.Full(t)
	c := missedWrongClocks(t)
	knownbug.Want(t, len(c.applied(4)) > 0, "three sound keepers of five have committed nothing in 20 s")
}

func TestKnownIssueANeededLeadersJunkDuringAChangeStopsElections(t *testing.T) {
	c := running(t, 3)
	c.partition([]uint64{3})
	c.run(5 * time.Second)
	c.showRoster(idsUpTo(4), 2)
	c.sendJunkChanges()
	c.sides = nil
	c.run(20 * time.Second)
	knownbug.Want(t, c.leads(2) || c.leads(3), "two sound keepers of three have elected no leader in 20 s")
}

func TestKnownIssueALeaderThatHidesAPromotionFromEarlierReleasesForks(t *testing.T) {
	c := withSuccessor(t, 5)
	isEarlier := func(id uint64) bool { return id >= 3 && id <= 5 }
	for _, k := range c.keepers {
		k.attestations = slices.DeleteFunc(k.attestations, func(a *attestation) bool { return isEarlier(a.keeper) })
	}
	knownbug.Want(t, !c.forksAfterAHiddenPromotion(false), "keeper 2 has committed what the majority never saw")
}

// TestKeepersThatMissedARemovalServeWhenTwoOthersDie shows why keepers 5 and 6 cannot refuse. See journal/bug-90b-a-missed-removal.md.
func TestKnownIssueALiarForksKeepersThatMissedAReplacement(t *testing.T) {
	c := running(t, 6)
	c.halts = map[uint64]error{}
	c.partition([]uint64{5, 6})
	c.changeTo([]uint64{1, 2, 3, 5, 6})
	c.stop(4)
	c.commit(1)
	c.propose(1, "after the removal")
	c.run(time.Second)
	c.backUp(1)
	attestations := slices.Clone(c.keepers[1].stored)

	c.ids, c.keepers[7] = idsUpTo(7), &member{}
	c.wipe(7)
	c.partition([]uint64{5, 6})
	c.changeTo([]uint64{1, 2, 3, 5, 7})
	c.propose(1, "x")
	if !c.keepers[1].journal.has("x") {
		t.Fatal("nothing was committed")
	}

	c.partition([]uint64{1, 5, 6})
	c.stop(1)
	c.commit(2)
	clear(c.committed) // or a fork would end the test
	clear(c.leaders)
	c.stop(2, 3, 7)
	c.ids, c.keepers[1].stored = []uint64{1, 2, 3, 5, 6}, attestations
	c.roster.order(Members{Voters: c.ids}) // the roster in force on the old disk
	c.rollBack(1)
	c.run(4 * time.Second)
	must(0, c.keepers[1].Vouch())
	c.showRoster(c.ids, 1, 5, 6)
	c.run(20 * time.Second)
	if c.leads(1) {
		c.propose(1, "forged")
	}
	c.run(time.Second)
	knownbug.Want(t, !c.keepers[5].journal.has("forged"), "keeper 5 has committed what the majority never saw")
}
