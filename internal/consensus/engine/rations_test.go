package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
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
			spent := allowance(k.refills.bytes + rationBytes - leftBytes)
			if l != k.self {
				l.submitted.bytes, l.offered.bytes, l.passedOn.bytes = spent, spent, spent
			}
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
		c.offerAsLeader(leader, leader.Now(), junk(fmt.Sprint(i), junkBytes))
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

// leaveBlocks leaves each keeper so many blocks of its own, and as many as a leader.
func leaveBlocks(count int64, keepers ...*keeper) {
	for _, k := range keepers {
		for _, l := range k.links {
			spent := allowance(k.refills.blocks + (rationBlocks-count)*blockPrice)
			l.submitted.blocks, l.offered.blocks, l.passedOn.blocks = spent, spent, spent
		}
	}
}

func (c *cluster) offerAsLeader(leader *keeper, stamp int64, items ...Item) {
	for _, item := range items {
		leader.fetching.keep(item)
	}
	draft, _ := leader.draft(voting.Statement{Kind: voting.Offer, View: leader.state.View, After: leader.state.Tip.Index})
	leader.offer(draft, items, stamp)
	c.flush(leader)
}

func TestAClosingBlockIsChargedToItsLeader(t *testing.T) {
	for name, try := range map[string]struct {
		rejoins, size int
		isSpent, want bool
	}{
		"true rejoins":                   {maxBlockLinks - 1, rejoinBytes, false, true},
		"true rejoins beyond the ration": {maxBlockLinks - 1, rejoinBytes, true, false},
		"a long rejoin":                  {1, rejoinBytes + 1, false, false},
	} {
		c := started(t, 3)
		c.run(3000)
		leader, sound := c.leader(), c.followers()[0]
		for _, k := range c.followers() {
			if try.isSpent {
				k.link(leader.id).offered.bytes = allowance(k.refills.bytes + rationBytes)
			}
		}
		var items []Item
		for i := range try.rejoins {
			items = append(items, NewItem(Rejoin, fmt.Appendf(nil, "%0*d", try.size, i)))
		}
		c.offerAsLeader(leader, leader.chain.last().Stamp, append(items, NewItem(Closing, EncodeClosing(c.founded, leader.id)))...)
		c.run(1000)
		if stored := sound.chain.where[items[0].digest] != 0; stored != try.want {
			t.Errorf("a follower has stored a closing block with %s: %v", name, stored)
		}
	}
}

func TestTinyBatchesWaitForABlockAndDelayNoOther(t *testing.T) {
	const left, floodMs = 50, 10_000
	for _, skipsLeader := range []bool{false, true} {
		c := started(t, 4)
		leader, liar, sound := c.leader(), c.followers()[0], c.followers()[1]
		leaveBlocks(left, c.up()...)
		before, term := sound.chain.last().blocks, sound.term()
		for i := range floodMs / tickMs {
			submit := &Submit{Item: junk(fmt.Sprint(i), 15)}
			c.tell(liar, sound, submit)
			if !skipsLeader {
				c.tell(liar, leader, submit)
			}
			c.run(tickMs)
		}
		// What the sound follower passes on is half a ration more.
		if blocks, bound := sound.chain.last().blocks-before, (left+floodMs/tickMs/blockTicks)*3/2; blocks > bound {
			t.Errorf("a follower has stored %d blocks, where the liar had %d", blocks, bound)
		}
		for range left / 4 {
			c.commit(sound, blockTicks*tickMs-tickMs)
		}
		c.run(5000)
		if sound.term() != term {
			t.Error("the leader was replaced")
		}
	}
}

// A leader of version 7 makes a block of every batch. Heartbeats must not use its ration up, in a hold or in short epochs.
func TestALeaderThatHoldsNothingBackKeepsItsOffice(t *testing.T) {
	for name, afterBlock := range map[string]func(c *cluster, block int){
		"a heartbeat a second from each": func(c *cluster, _ int) { c.run(1000 / 4) },
		"lone posts": func(c *cluster, _ int) {
			c.run(10)
			for _, k := range c.up() {
				k.refills.applied(100)
			}
		},
		"short epochs": func(c *cluster, block int) {
			c.run(10)
			if block == 20 {
				c.run(300)
				c.compact()
			}
		},
	} {
		c := started(t, 4)
		leader := c.leader()
		leaveBlocks(10, c.followers()...)
		for i := range 100 {
			c.offerAsLeader(leader, leader.Now(), junk(fmt.Sprint(i), 15))
			afterBlock(c, i)
		}
		c.commit(c.followers()[0], 1000)
		if c.leader() != leader {
			t.Errorf("with %s, the leader was replaced", name)
		}
	}
}

func TestAKeeperRefusesWhatTheOthersWouldDrop(t *testing.T) {
	c := started(t, 3)
	leader, sound := c.leader(), c.followers()[0]
	spend := func(bytes int64) {
		for _, k := range c.up() {
			k.link(sound.id).submitted.bytes = allowance(k.refills.bytes + bytes)
		}
	}
	spend(postsBytes - junkBytes)
	if sound.Status().OverRation {
		t.Error("it refuses posts too soon")
	}
	c.propose(sound, string(junk("post", junkBytes).Data))
	if !sound.Status().OverRation {
		t.Error("it takes posts beyond its part of the ration")
	}
	spend(ownBytes - junkBytes/2)
	if err := sound.Propose(junk("one more", junkBytes).Data); !errors.Is(err, consensus.ErrOverloaded) {
		t.Errorf("a batch beyond the ration got %v", err)
	}
	c.commit(sound, 1000) // a heartbeat still fits
	if len(leader.link(sound.id).warnTicks) > 0 {
		t.Errorf("the leader has warned of %v", leader.link(sound.id).warnTicks)
	}
}

func TestABatchThatIsGivenUpCostsNoRation(t *testing.T) {
	c := started(t, 5)
	sound := c.followers()[0]
	c.filter = func(m *Message) bool { return !is[*Submit](m.Body) }
	c.propose(sound, string(junk("lost", 4*junkBytes).Data))
	c.await("it is given up", 30_000, func() bool { return len(sound.pool.items) == 0 })
	if spent := sound.self.submitted.bytes.spent(sound.refills.bytes); spent > 0 {
		t.Errorf("it has cost %d bytes", spent)
	}
}

func is[T Body](body Body) bool {
	_, is := body.(T)
	return is
}
