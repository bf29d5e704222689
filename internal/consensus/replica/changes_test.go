package replica

import (
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// forksAfterTwoChanges gives keepers 4 and 5 votes, while 2 and 3 get the entries but no proof that those are committed.
// Those two are then cut off, and are a majority of the voters that they know. It reports whether the sides commit different entries.
func forksAfterTwoChanges(t *testing.T, faultyLeader bool) bool {
	c := running(t, 3)
	c.ids = idsUpTo(5)
	for _, id := range c.ids[3:] {
		c.keepers[id] = &member{}
		c.wipe(id)
	}
	for range 50 {
		c.steer(Members{Voters: idsUpTo(3), Joining: c.ids[3:]})
		c.run(100 * time.Millisecond)
	}
	behind, known, leader := []uint64{2, 3}, c.keepers[2].hard.GetCommit(), c.keepers[1]
	c.divert = func(m Message) bool {
		if !slices.Contains(behind, m.To) {
			return false
		}
		if m.raft.GetCommit() > known {
			m.raft.Commit = &known
		}
		return m.From > 3 || m.kind == kindAttestation
	}
	for range 200 {
		if faultyLeader {
			leader.link(2).report.commit.index = leader.hard.GetCommit()
		}
		c.steer(Members{Voters: c.ids})
		leader.link(2).report.commit.index = known
		c.run(5 * time.Millisecond)
	}
	if len(leader.voters()) == 3 {
		t.Fatal("no change was made")
	}
	c.divert = nil
	c.partition(behind)
	c.propose(1, "new")
	c.run(100 * time.Millisecond)
	clear(c.committed) // or a fork would end the test
	c.run(20 * time.Second)
	index := min(c.keepers[2].hard.GetCommit(), c.keepers[4].hard.GetCommit())
	one, _ := c.keepers[2].chain.at(index)
	other, _ := c.keepers[4].chain.at(index)
	return one.hash != other.hash
}

func TestKeepersThatAreTwoChangesBehindMakeNoFork(t *testing.T) {
	t.Parallel()
	if forksAfterTwoChanges(t, false) {
		t.Error("the record has forked")
	}
}

func TestKnownIssueALeaderThatHidesTwoChangesForks(t *testing.T) {
	t.Parallel()
	knownbug.Want(t, !forksAfterTwoChanges(t, true), "sound keepers have committed different entries")
}
