package replica

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
)

const largeBytes = 256 << 10

// large returns a large proposal that is made of its name, over and over.
func large(name string) string { return strings.Repeat(fmt.Sprintf("%-32s", name), largeBytes/32) }

// naming returns keepers that have run long enough for the leader to name copies.
func naming(t *testing.T, count int) *cluster {
	c := running(t, count)
	c.run(time.Duration(backTicks) * consensus.TickInterval)
	return c
}

// expectEverywhere waits until every running keeper has applied the large proposals, and compares their logs.
func (c *cluster) expectEverywhere(names ...string) {
	c.Helper()
	var first []consensus.Entry
	for _, id := range c.ids {
		k := c.keepers[id]
		if k.Node == nil {
			continue
		}
		for _, name := range names {
			c.until(fmt.Sprintf("keeper %d to apply %q", id, name), func() bool { return k.journal.has(large(name)[:32]) })
		}
		var logged []consensus.Entry
		for e, err := range Entries(k.cfg.Log, 0, k.applied) {
			if len(must(e, err).Data) > maxSmallBytes {
				logged = append(logged, e)
			}
		}
		if first == nil {
			first = logged
		}
		if !slices.EqualFunc(first, logged, func(a, b consensus.Entry) bool {
			return a.Index == b.Index && a.Stamp == b.Stamp && bytes.Equal(a.Data, b.Data) && string(a.Data) == large(string(a.Data[:32]))
		}) {
			c.Errorf("keeper %d's large entries differ", id)
		}
	}
}

// countSent counts the bytes that each keeper sends, and then diverts what it is told to.
func (c *cluster) countSent(divert func(Message) bool) map[uint64]int {
	sent := map[uint64]int{}
	c.divert = func(m Message) bool {
		sent[m.From] += len(must(m.Encode()))
		return divert != nil && divert(m)
	}
	return sent
}

func TestTheLeaderDoesNotSendAFollowersLargeProposalOn(t *testing.T) {
	c := naming(t, 5)
	var late []flight
	sent := c.countSent(func(m Message) bool {
		overtaken := m.kind == kindCopy && m.To == 4
		if overtaken {
			late = append(late, flight{m, c.nowMs + 300})
		}
		return overtaken
	})
	c.propose(2, large("a"))
	c.propose(3, large("b"))
	c.flying = append(c.flying, late...)
	c.expectEverywhere("a", "b")
	if sent[1] > largeBytes/10 || sent[2] > 4*largeBytes*11/10 {
		t.Errorf("the keepers sent %v bytes", sent)
	}
	c.run(time.Second)
	for id, k := range c.keepers {
		for _, l := range k.links {
			if len(l.copies.kept) > 0 || l.copies.bytes != 0 {
				t.Errorf("keeper %d still has copies from keeper %d", id, l.id)
			}
		}
	}
}

func TestFollowersThatGetNoCopyGetTheEntryFromTheLeader(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"the copies are lost":  func(*cluster) {},
		"the proposer dies":    func(c *cluster) { c.stop(2) },
		"the proposer returns": func(c *cluster) { c.start(2) },
	} {
		t.Run(name, func(t *testing.T) {
			c := naming(t, 5)
			c.divert = func(m Message) bool { return m.kind == kindCopy && m.To != 1 }
			c.propose(2, large("a"))
			fault(c)
			c.expectEverywhere("a")

			// Once all is well again, the leader goes back to names.
			c.run(3 * time.Second)
			sent := c.countSent(nil)
			c.propose(3, large("b"))
			c.expectEverywhere("b")
			if sent[1] > largeBytes/10 {
				t.Errorf("the leader sent %d bytes", sent[1])
			}
		})
	}
}

func TestAKeeperThatComesBackIsSentWholeWhatItMissed(t *testing.T) {
	for name, c := range map[string]struct{ leave, comeBack func(*cluster) }{
		"restarted": {func(c *cluster) { c.stop(5) }, func(c *cluster) { c.start(5) }},
		"cut off":   {func(c *cluster) { c.partition([]uint64{5}) }, func(c *cluster) { c.partition() }},
	} {
		t.Run(name, func(t *testing.T) {
			keepers := naming(t, 5)
			c.leave(keepers)
			keepers.propose(2, large("a"))
			keepers.run(2 * time.Second)
			keepers.propose(3, large("b"))
			c.comeBack(keepers)
			keepers.expectEverywhere("a", "b")
			if lacked := keepers.keepers[5].wantsWhole(); lacked != 0 {
				t.Errorf("the leader named copies that the keeper lacks, from the keepers in %b", lacked)
			}
		})
	}
}

func TestACopyThatIsLoggedTwiceKeepsBothStamps(t *testing.T) {
	c := naming(t, 3)
	c.divert = func(m Message) bool {
		if m.kind == kindCopy && m.To == 1 {
			c.flying = append(c.flying, flight{m, c.nowMs + 3})
		}
		return false
	}
	c.propose(2, large("a"))
	c.commit(1)
	c.run(time.Second)
	c.expectEverywhere("a")
	if applied := c.applied(3); len(applied) != 3 {
		t.Errorf("keeper 3 applied %q", applied)
	}
}

func TestASmallProposalPassesABurstThatWaitsForAStamp(t *testing.T) {
	c := naming(t, 3)
	var slow []flight
	c.divert = func(m Message) bool {
		if m.raft.GetType() == pb.MsgAppResp {
			slow = append(slow, flight{Message: m})
		}
		return m.raft.GetType() == pb.MsgAppResp
	}
	var names []string
	for i := range 2 * minWindowBytes / largeBytes {
		names = append(names, fmt.Sprint("large ", i))
		must(0, c.keepers[1].Propose([]byte(large(names[i]))))
	}
	c.propose(2, "small")
	c.divert, c.flying = nil, append(c.flying, slow...)
	c.expectEverywhere(names...)
	if at := slices.Index(c.applied(1), "small"); at != minWindowBytes/largeBytes {
		t.Errorf("the small proposal is entry %d", at)
	}
}

func TestARepeatIsSentOnlyIfTheProposalIsNoLongerOnItsWay(t *testing.T) {
	c := naming(t, 3)
	c.propose(2, large("a"))
	sent := c.countSent(func(m Message) bool { return m.kind == kindCopy })
	c.propose(2, large("b"))
	c.propose(2, large("b"))
	if copies := sent[2] / largeBytes; copies != 2 {
		t.Errorf("keeper 2 sent %d copies to two keepers", copies)
	}
	c.divert = nil
	c.run(2 * time.Second)
	c.propose(2, large("b"))
	c.expectEverywhere("a", "b")
}

func TestAProposalOnABusyLaneIsSentAndLoggedOnce(t *testing.T) {
	for _, proposer := range []uint64{1, 2} {
		c := naming(t, 3)
		var queued []flight
		c.divert = func(m Message) bool {
			busy := m.From == proposer && !m.Urgent()
			if busy {
				queued = append(queued, flight{Message: m})
			}
			return busy
		}
		for range 3 {
			c.propose(proposer, large("a"))
			c.run(time.Second / 2)
		}
		c.divert, c.flying = nil, append(c.flying, queued...)
		c.expectEverywhere("a")
		c.run(time.Second)
		isOther := func(item string) bool { return item != large("a")[:32] }
		if times := len(slices.DeleteFunc(slices.Clone(c.applied(3)), isOther)); times != 1 {
			t.Errorf("keeper %d's proposal was logged %d times", proposer, times)
		}
	}
}
