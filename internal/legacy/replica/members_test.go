package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
)

// steer has every running keeper take a step towards some members, as each does in case it leads.
func (c *cluster) steer(wanted consensus.Members) {
	for _, id := range c.ids {
		if k := c.keepers[id]; k.Node != nil {
			must(k.ChangeMembers(c.roster.order(wanted)))
		}
	}
}

func TestAJoiningKeeperIsFilledButGetsNoVote(t *testing.T) {
	c := running(t, 3)
	c.propose(1, "x")
	c.ids, c.keepers[4] = idsUpTo(4), &member{}
	c.wipe(4)
	wanted := consensus.Members{Voters: idsUpTo(3), Joining: []uint64{4}}
	for range 30 {
		c.steer(wanted)
		c.run(100 * time.Millisecond)
	}
	if s := c.keepers[4].Status(); s.Recovering || !slices.Equal(s.Members, wanted.Voters) || !wanted.ReachedIn(s) || !slices.Contains(c.applied(4), "x") {
		t.Errorf("the new keeper has %+v", s)
	}
	c.until("it is dropped again", func() bool {
		return must(c.keepers[1].ChangeMembers(c.roster.order(consensus.Members{Voters: idsUpTo(3)})))
	})
}

func TestALeavingLeaderPassesOverAKeeperWhoseDiskHangs(t *testing.T) {
	for _, busy := range []bool{false, true} {
		c := running(t, 5)
		c.keepers[5].stalled = true
		if busy {
			c.propose(1, "x")
		}
		wanted, lost := consensus.Members{Voters: []uint64{2, 3, 4, 5}}, 0
		for round := range 100 {
			c.steer(wanted)
			item := fmt.Sprint("post ", round)
			_ = c.keepers[2].Propose([]byte(item)) // it fails while there is no leader, and then counts as lost
			c.run(100 * time.Millisecond)
			if !slices.Contains(c.applied(2), item) {
				lost++
			}
		}
		if s := c.keepers[2].Status(); !wanted.ReachedIn(s) || lost > 15 {
			t.Errorf("busy=%v: %d of 100 posts were lost, and keeper 2 has %+v", busy, lost, s)
		}
	}
}
