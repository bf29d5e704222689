package engine

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/voting"
)

const (
	junkBytes = 256 << 10
	// leftBytes is what these tests leave of each ration, so that they need few entries.
	leftBytes = 2 * junkBytes
)

func junk(name string, size int) Item {
	return NewItem(Batch, []byte(name+strings.Repeat(".", size-len(name))))
}

func nearlyUseUpRations(keepers ...*keeper) {
	for _, k := range keepers {
		for _, l := range k.links {
			spent := allowance(k.pool.refilled + rationBytes - leftBytes)
			l.submitted, l.offered, l.passedOn = spent, spent, spent
		}
	}
}

// junkBytesOn counts the batches on a disk, committed or not, that are too long for a heartbeat.
func junkBytesOn(k *keeper) (size int) {
	for _, m := range k.chain.marks {
		if m.Size > 1000 {
			size += int(m.Size)
		}
	}
	return size
}

func (c *cluster) tell(from, to *keeper, body Body) {
	c.send(Message{From: from.id, To: to.id, Run: from.self.run, Standing: Current, Body: body})
}

func TestAFollowerFillsNoDisk(t *testing.T) {
	for name, flood := range map[string]struct {
		count, size int
		// It may send them to the other follower alone, who passes them on.
		skipsLeader bool
	}{
		"large proposals":           {1, junkBytes, false},
		"small proposals":           {64, 4000, false},
		"proposals through another": {1, junkBytes, true},
	} {
		c := started(t, 3)
		leader, liar, sound := c.leader(), c.followers()[0], c.followers()[1]
		nearlyUseUpRations(leader, sound)
		for i := range 20 * flood.count {
			submit := &Submit{Item: junk(fmt.Sprint(i), flood.size)}
			c.tell(liar, sound, submit)
			if !flood.skipsLeader {
				c.tell(liar, leader, submit)
			}
			c.run(tickMs / int64(flood.count))
		}
		c.run(3000)
		c.commit(sound, 1000)
		if size := junkBytesOn(sound); size == 0 || size > leftBytes+junkBytes || c.leader() != leader {
			t.Errorf("keeper %d has logged %d bytes of %s, and has %+v", sound.id, size, name, sound.Status())
		}
	}
}

// Each follower passes its part on to the leader, which passes all of it on to the rest.
func TestJunkThroughEveryFollowerLeavesTheLeaderItsRation(t *testing.T) {
	const size = 2 * maxUrgentItemBytes
	c := started(t, 6)
	leader, liar, sound := c.leader(), c.followers()[0], c.followers()[1:]
	nearlyUseUpRations(c.up()...)
	for _, k := range sound {
		for i := range leftBytes / size {
			c.tell(liar, k, &Submit{Item: junk(fmt.Sprint(k.id, " ", i), size)})
		}
	}
	c.run(3000)
	c.propose(leader, string(junk("the leader's own", leftBytes/2).Data))
	before := len(leader.machine.entries)
	c.await("the leader's batch", 1000, func() bool { return len(leader.machine.entries) > before })
}

func TestHeartbeatsWaitForNoBatchThatAMajorityLacks(t *testing.T) {
	c := started(t, 6)
	liar, sound := c.followers()[0], c.followers()[1]
	c.tell(liar, sound, &Submit{Item: junk("junk", junkBytes)})
	c.filter = func(m *Message) bool { return m.Urgent() }
	c.run(1500)
	if s := sound.Status(); len(sound.pool.items) != 1 || s.PleadedAt != 0 {
		t.Errorf("with %d items in its pool, keeper %d has %+v", len(sound.pool.items), sound.id, s)
	}
}

// floodAsLeader has the leader offer junk, without asking who holds it.
func (c *cluster) floodAsLeader(leader *keeper, count int) {
	for i := range count {
		item := junk(fmt.Sprint(i), junkBytes)
		draft, _ := leader.draft(voting.Statement{Kind: voting.Offer, View: leader.state.View, After: leader.state.Tip.Index})
		leader.fetching.keep(item)
		leader.offer(draft, []Item{item}, leader.Now())
		c.flush(leader)
	}
}

func TestALeaderFillsNoDiskAndIsDeposed(t *testing.T) {
	for _, commits := range []bool{true, false} {
		c := started(t, 5)
		leader, followers := c.leader(), c.followers()
		nearlyUseUpRations(followers...)
		c.filter = func(m *Message) bool {
			_, isVote := m.Body.(*Votes)
			return commits || !isVote
		}
		c.floodAsLeader(leader, 24)
		c.commit(followers[0], 10_000)
		for _, k := range followers {
			if size := junkBytesOn(k); size == 0 || size > 6*leftBytes || k.Leader() == leader.id {
				t.Errorf("keeper %d has logged %d bytes, and has %+v", k.id, size, k.Status())
			}
		}
	}
}

// Its entries are no part of the record, and it alone has ever held them.
func TestALeaderThatIsNeededForgesNoBacklog(t *testing.T) {
	c := started(t, 3)
	leader, sound := c.leader(), c.followers()[0]
	c.crash(c.followers()[1].id)
	c.filter = func(*Message) bool { return false }
	c.floodAsLeader(leader, 15)
	c.run(500)
	nearlyUseUpRations(sound)
	c.filter = nil
	c.run(5000)
	if size := junkBytesOn(sound); size > 4*leftBytes {
		t.Errorf("keeper %d took %d bytes", sound.id, size)
	}
}

// The backlog is of no use, so it refills no ration.
func TestABacklogUsesUpNoRation(t *testing.T) {
	const items = 20
	for name, fault := range map[string]func(c *cluster, leader *keeper, holders []*keeper){
		"all are up":           func(*cluster, *keeper, []*keeper) {},
		"its holders are down": func(c *cluster, _ *keeper, holders []*keeper) { c.crash(holders[0].id, holders[1].id) },
		"and the leader restarted": func(c *cluster, leader *keeper, holders []*keeper) {
			c.crash(leader.id, holders[0].id, holders[1].id)
			c.start(leader.id)
			c.must(leader.Vouch())
		},
	} {
		c := started(t, 5)
		leader, holders, behind := c.leader(), c.followers()[:2], c.followers()[2:]
		c.filter = func(m *Message) bool {
			return slices.Contains(behind, c.at(m.From)) == slices.Contains(behind, c.at(m.To))
		}
		for i := range items {
			c.propose(leader, string(junk(fmt.Sprint(i), junkBytes).Data))
		}
		c.run(1500)
		fault(c, leader, holders)
		nearlyUseUpRations(behind...)
		c.filter = nil
		c.run(3000)
		if s := behind[0].Status(); junkBytesOn(behind[0]) != items*junkBytes || len(s.Deposed) > 0 {
			t.Errorf("%s: keeper %d has %d bytes, and %+v", name, s.ID, junkBytesOn(behind[0]), s)
		}
	}
}
