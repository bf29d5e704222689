package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// thinLinks carry 800 kbit/s from each keeper. As under TCP, the lanes share that unevenly, and differently every few seconds.
type thinLinks struct {
	uplinks
	weights map[[2]uint64]int
}

func (c *cluster) thinLinks() *thinLinks {
	links := &thinLinks{uplinks{c, 100, map[[2]uint64][]sending{}}, map[[2]uint64]int{}}
	c.delayMs, c.divert = 200, links.take
	return links
}

// sendForATick tells each receiver of a message that is still arriving, as the transport does.
func (l *thinLinks) sendForATick(from uint64) {
	total := 0
	for _, to := range l.ids {
		lane := [2]uint64{from, to}
		if l.weights[lane] == 0 || l.rand.Int64N(5*ticksASecond) == 0 {
			l.weights[lane] = 1 << l.rand.IntN(4)
		}
		total += min(len(l.queues[lane]), 1) * l.weights[lane]
	}
	for _, to := range l.ids {
		lane := [2]uint64{from, to}
		queue, budget := l.queues[lane], l.bytesAMs*int(consensus.TickInterval.Milliseconds())*l.weights[lane]/max(total, 1)
		for ; len(queue) > 0 && queue[0].left <= budget; queue = queue[1:] {
			budget -= queue[0].left
			l.flying = append(l.flying, flight{queue[0].Message, l.nowMs + l.delayMs})
		}
		l.queues[lane] = queue
		if len(queue) > 0 {
			queue[0].left -= budget
			l.keepers[to].Arriving(from)
		}
	}
}

// playThinLinks has keepers propose small items for a minute, and every 20 s up to three large ones. It fails if any accuses its leader.
func playThinLinks(t *testing.T, seed uint64) (elections uint64) {
	const life, orderTicks = 15 * ticksASecond, 20 * ticksASecond
	type proposal struct {
		via  uint64
		item string
		tick int64
	}
	c := newCluster(t, 5, seed)
	c.settle()
	links, firstTerm := c.thinLinks(), c.keepers[1].hard.GetTerm()
	var open []proposal
	for tick := range 60 * ticksASecond {
		via := c.ids[c.rand.IntN(len(c.ids))]
		if tick%orderTicks <= int64(seed%3) {
			open = append(open, proposal{via, large(fmt.Sprint(tick)), tick})
		} else if tick%probeTicks == 0 {
			open = append(open, proposal{via, fmt.Sprint(tick), tick})
		}
		for _, p := range open {
			if k, age := c.keepers[p.via], tick-p.tick; age < life && age%ticksASecond == 0 && !k.journal.has(p.item) {
				_ = k.Propose([]byte(p.item)) // it fails while there is no leader
			}
		}
		for _, id := range c.ids {
			links.sendForATick(id)
			if k := c.keepers[id]; k.accusesLeader() {
				t.Fatalf("with seed %d, keeper %d complains at tick %d: %s", seed, id, tick, k.complaint())
			}
		}
		c.run(consensus.TickInterval)
	}
	return c.keepers[1].hard.GetTerm() - firstTerm
}

func TestLargeEntriesOnThinLinksAccuseNoLeader(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for seed := range uint64(9) {
		playThinLinks(t, seed)
	}
}

// owingASnapshot returns five keepers, of which some have missed a snapshot of that many bytes.
func owingASnapshot(t *testing.T, size int, behind, down []uint64) *cluster {
	c := running(t, 5)
	c.partition(behind)
	c.run(5 * time.Second)
	c.compact(c.commit(1).Index, []byte(strings.Repeat("x", size)+"\n"))
	c.run(time.Second)
	c.stop(down...)
	c.sides = nil
	return c
}

// awaitSlowSnapshot has a majority of five need one of some vouched keepers, which are a snapshot of 30 s behind.
// It returns the elections until a commit, or for two minutes.
func awaitSlowSnapshot(t *testing.T, behind, down []uint64) (elections uint64, committed bool) {
	c := owingASnapshot(t, 3<<20, behind, down)
	links, firstTerm := c.thinLinks(), c.keepers[1].hard.GetTerm()
	c.start(behind...)
	for _, id := range behind {
		must(0, c.keepers[id].Vouch())
	}
	c.ids = slices.DeleteFunc(slices.Clone(c.ids), func(id uint64) bool { return slices.Contains(down, id) })
	for tick := int64(0); tick < 120*ticksASecond && !committed; tick++ {
		for _, id := range c.ids {
			if tick%ticksASecond == 0 {
				_ = c.keepers[id].Propose([]byte(fmt.Sprint("from ", id))) // it fails while there is no leader
			}
			links.sendForATick(id)
		}
		c.run(consensus.TickInterval)
		committed = c.keepers[2].journal.has("from 2")
	}
	c.expectNoAccusation()
	return c.keepers[1].hard.GetTerm() - firstTerm, committed
}

func TestALeaderStaysWhileItsSnapshotTravelsToANeededKeeper(t *testing.T) {
	t.Parallel()
	if elections, committed := awaitSlowSnapshot(t, []uint64{5}, []uint64{3, 4}); elections > 0 || !committed {
		t.Errorf("%d elections; committed: %t", elections, committed)
	}
}

func TestOneFaultyLeaderThatWithholdsANeededSnapshotIsRelieved(t *testing.T) {
	t.Parallel()
	c := owingASnapshot(t, 1, []uint64{4, 5}, []uint64{3})
	c.divert = func(m Message) bool {
		c.keepers[1].tenure.fruitfulTick = c.keepers[1].ticks
		return m.From == 1 && m.raft.GetType() == pb.MsgSnap
	}
	if c.keepProposing(15*time.Second, 2, 4); !c.keepers[2].journal.has("2 makes 0") {
		t.Error("nothing is committed")
	}
}

func TestALeaderWhoseSnapshotCannotReachANeededKeeperResigns(t *testing.T) {
	t.Parallel()
	c := owingASnapshot(t, 1, []uint64{5}, []uint64{3, 4})
	c.divert = func(m Message) bool { return m.From == 1 && m.To == 5 && !m.Urgent() }
	c.start(5)
	must(0, c.keepers[5].Vouch())
	if c.keepProposing(15*time.Second, 2); !c.keepers[2].journal.has("2 makes 0") {
		t.Error("nothing is committed")
	}
}
