package recordsim

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/support/testmode"
)

const ticksASecond = second / tickMs

// thinLinks carry so many bytes from each keeper, and urgent messages for free.
// As under TCP, the lanes share that unevenly, and differently every few seconds.
type thinLinks struct {
	*cluster
	bytesAMs, delayMs int
	queues            map[[2]uint64][]sending // by sender and receiver
	weights           map[[2]uint64]int
	snapshots         int
}

type sending struct {
	engine.Message
	left int
}

func (c *cluster) thinLinks(bytesAMs, delayMs int) *thinLinks {
	l := &thinLinks{c, bytesAMs, delayMs, map[[2]uint64][]sending{}, map[[2]uint64]int{}, 0}
	c.setDelay(int64(delayMs))
	c.lose(func(m engine.Message) bool {
		if lane := [2]uint64{m.From, m.To}; !m.Urgent() && c.at(m.To).process != nil {
			l.queues[lane] = append(l.queues[lane], sending{m, len(m.Encode())})
		}
		l.snapshots += btoi(is[*engine.Snapshot](m))
		return !m.Urgent()
	})
	return l
}

func (l *thinLinks) tick() {
	for _, id := range l.up() {
		l.sendForATick(id)
	}
	l.run(tickMs)
}

// sendForATick tells each receiver of a message that is still arriving, as the transport does.
func (l *thinLinks) sendForATick(from uint64) {
	total := 0
	for _, to := range l.up() {
		lane := [2]uint64{from, to}
		if l.weights[lane] == 0 || l.rand.Int64N(5*ticksASecond) == 0 {
			l.weights[lane] = 1 << l.rand.IntN(4)
		}
		total += min(len(l.queues[lane]), 1) * l.weights[lane]
	}
	for _, to := range l.up() {
		lane := [2]uint64{from, to}
		queue, budget := l.queues[lane], l.bytesAMs*int(tickMs)*l.weights[lane]/max(total, 1)
		for ; len(queue) > 0 && queue[0].left <= budget; queue = queue[1:] {
			budget -= queue[0].left
			l.deliverAfter(int64(l.delayMs), queue[0].Message)
		}
		l.queues[lane] = queue
		if len(queue) > 0 {
			queue[0].left -= budget
			l.at(to).Arriving(from)
		}
	}
}

// playThinLinks has keepers on 800 kbit/s propose small items for a minute, and every 20 s up to three large ones. None may accuse its leader.
func playThinLinks(t *testing.T, seed uint64) (elections int) {
	const life, orderTicks, smallTicks = 15 * ticksASecond, 20 * ticksASecond, ticksASecond / 2
	type proposal struct {
		via  uint64
		item string
		tick int64
	}
	c := newCluster(t, Setting{Keepers: 5}, seed).ledByFirst()
	links, before := c.thinLinks(100, 200), c.elections()
	var open []proposal
	for tick := range 60 * ticksASecond {
		via := pick(c.world, c.ids...)
		if tick%orderTicks <= int64(seed%3) {
			open = append(open, proposal{via, large(fmt.Sprint(tick)), tick})
		} else if tick%smallTicks == 0 {
			open = append(open, proposal{via, fmt.Sprint(tick), tick})
		}
		for _, p := range open {
			if age := tick - p.tick; age < life && age%ticksASecond == 0 && !c.has(p.via, p.item) {
				c.offer(p.via, p.item)
			}
		}
		links.tick()
	}
	c.expectNoAccusation()
	return c.elections() - before
}

func TestLargeEntriesOnThinLinksCauseNoElections(t *testing.T) {
	for seed := range testmode.Pick[uint64](3, 9) {
		if elections := playThinLinks(t, seed); elections > 0 {
			t.Errorf("seed %d: %d elections in a minute, with no fault", seed, elections)
		}
	}
}

// owingASnapshot returns keepers of which some have missed a snapshot of that many bytes.
func owingASnapshot(t *testing.T, count, size int, behind, down []uint64) *cluster {
	c := running(t, count)
	c.partition(behind)
	c.run(5 * second)
	c.commit(1)
	c.compact(size)
	c.stop(down...)
	c.partition()
	return c
}

// A majority of five needs one of some vouched keepers, which are a snapshot of 30 s behind.
func TestASlowSnapshotForANeededKeeperCausesNoElections(t *testing.T) {
	for _, test := range []struct{ behind, down []uint64 }{{[]uint64{5}, []uint64{3, 4}}, {[]uint64{4, 5}, []uint64{3}}} {
		c := owingASnapshot(t, 5, 3<<20, test.behind, test.down)
		links, before := c.thinLinks(100, 200), c.elections()
		c.start(test.behind...)
		c.vouch(test.behind...)
		for tick := int64(0); tick < 120*ticksASecond && !c.has(2, "from 2"); tick++ {
			for _, id := range c.up() {
				if tick%ticksASecond == 0 {
					c.offer(id, fmt.Sprint("from ", id))
				}
			}
			links.tick()
		}
		c.expectNoAccusation()
		c.want(c.elections() == before && c.has(2, "from 2"), "with %v behind: %d elections; committed: %t", test.behind, c.elections()-before, c.has(2, "from 2"))
	}
}

func TestANeededSnapshotComesThoughTheLeaderSendsNone(t *testing.T) {
	for _, test := range []struct{ behind, down []uint64 }{{[]uint64{4, 5}, []uint64{3}}, {[]uint64{5}, []uint64{3, 4}}} {
		c := owingASnapshot(t, 5, 1, test.behind, test.down)
		c.lose(from(1).and(to(test.behind...)).and(isBulk))
		c.start(5)
		c.vouch(5)
		c.keepProposing(15*second, 2)
		c.want(c.has(2, "2 makes 0"), "nothing is committed")
	}
}

func TestARefillOverASlowLinkSendsItsSnapshotOnce(t *testing.T) {
	c := running(t, 3)
	c.commit(1)
	c.compact(1 << 20)
	c.wipe(3)
	links := c.thinLinks(50<<10/second, 1)
	for tick := range 40 * ticksASecond {
		if tick%5 == 0 {
			c.offer(1, fmt.Sprint("y", tick))
		}
		links.tick()
	}
	c.want(!c.status(3).Recovering && links.snapshots == 1, "after twice the time that one takes, %d snapshots were sent", links.snapshots)
}

// expectEverywhere waits until every running keeper has applied some large proposals.
func (c *cluster) expectEverywhere(names ...string) {
	c.t.Helper()
	for _, id := range c.up() {
		for _, name := range names {
			c.until(fmt.Sprintf("keeper %d to apply %q", id, name), func() bool { return c.has(id, large(name)) })
		}
	}
}

// countSent counts the bytes that each keeper sends from now on.
func (c *cluster) countSent() map[uint64]int {
	sent, divert := map[uint64]int{}, c.net.divert
	c.lose(func(m engine.Message) bool {
		sent[m.From] += len(m.Encode())
		return divert != nil && divert(m)
	})
	return sent
}

func isLargeSubmit(m engine.Message) bool { return is[*engine.Submit](m) && isBulk(m) }

func TestTheLeaderDoesNotSendAFollowersLargeProposalOn(t *testing.T) {
	c := running(t, 5)
	c.delay(300, to(4).and(isLargeSubmit))
	c.repeat(tickMs/2, func() { c.at(4).Arriving(2) })
	sent := c.countSent()
	c.propose(2, large("a"))
	c.propose(3, large("b"))
	c.expectEverywhere("a", "b")
	c.want(sent[1] <= largeBytes/10 && sent[2] <= 4*largeBytes*11/10, "the keepers sent %v bytes", sent)
}

func TestFollowersThatGetNoCopyFetchTheEntry(t *testing.T) {
	for _, fault := range []func(*cluster){func(*cluster) {}, func(c *cluster) { c.stop(2) }, func(c *cluster) { c.start(2) }} {
		c := running(t, 5)
		c.lose(from(2).and(to(3, 4, 5)).and(isLargeSubmit))
		c.propose(2, large("a"))
		fault(c)
		c.expectEverywhere("a")
	}
}

func TestAProposalThatReachesNobodyIsSentAgain(t *testing.T) {
	c := running(t, 5)
	c.lose(is[*engine.Submit])
	c.propose(2, "x")
	c.lose(nil)
	c.run(second)
	c.want(c.has(2, "x"), "it is not committed")
}

func TestAProposalOnABusyLaneIsSentAndLoggedOnce(t *testing.T) {
	for _, proposer := range []uint64{1, 2} {
		c := running(t, 3)
		before := c.history.latest().height
		release := c.hold(from(proposer).and(isBulk))
		sent := c.countSent()
		for range 3 {
			c.propose(proposer, large("a"))
			for range ticksASecond / 2 {
				c.each(func(k *keeper) { k.Arriving(proposer) }, c.ids...)
				c.run(tickMs)
			}
		}
		release()
		c.expectEverywhere("a")
		c.run(second)
		logged := c.history.latest().height - before
		c.want(logged == 1 && sent[proposer]/largeBytes == 2, "keeper %d sent %d copies to two keepers, and %d were logged", proposer, sent[proposer]/largeBytes, logged)
	}
}

func TestSlowPathsBetweenFollowersDoNotHoldUpTheLog(t *testing.T) {
	testmode.Full(t)
	const lengthMs, gapMs, mostMs = 35 * second, 500, 500
	c := running(t, 5)
	c.slowDown(1500, func(m engine.Message) bool { return m.From == 2 && m.To != 1 || m.To == 2 && m.From != 1 })
	var names []string
	for endMs := c.nowMs + lengthMs; c.nowMs < endMs; c.run(gapMs) {
		began := c.nowMs
		names = append(names, fmt.Sprint(began))
		c.propose(2, large(fmt.Sprint(began)))
		c.run(10) // so that the leader has the large one first
		c.commit(1)
		if c.nowMs-began > mostMs {
			t.Fatalf("a small proposal waited for %d ms of virtual time", c.nowMs-began)
		}
	}
	c.expectEverywhere(names...)
}

func TestASmallProposalPassesABurstThatWaitsForRoom(t *testing.T) {
	testmode.Full(t)
	const windowEntries = 32 << 20 / largeBytes
	c := running(t, 3)
	release := c.hold(func(m engine.Message) bool { return m.From != 1 && !is[*engine.Submit](m) && !is[*engine.Holds](m) })
	for i := range 2 * windowEntries {
		c.offer(1, large(fmt.Sprint("large ", i)))
	}
	c.propose(2, "small")
	release()
	c.expectEverywhere(fmt.Sprint("large ", 2*windowEntries-1))
	c.until("the small proposal", func() bool { return c.has(1, "small") })
	place := c.history.latest().find("small").height
	c.want(place <= windowEntries+1, "the small proposal is entry %d", place)
}
