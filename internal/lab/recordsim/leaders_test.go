package recordsim

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func (c *cluster) pause(id uint64, ms int64) {
	c.at(id).paused = true
	c.run(ms)
	c.resume(c.at(id))
}

func TestTheLeaderStaysThroughLongTripsAndStalls(t *testing.T) {
	c := running(t, 5)
	c.setDelay(75)
	elections := c.elections()
	for range 100 {
		c.pause(pick(c.world, c.ids...), 300)
		c.run(100)
	}
	c.want(c.elections() == elections, "%d elections", c.elections()-elections)
}

func TestAKeeperThatWasCutOffDoesNotDeposeTheLeader(t *testing.T) {
	c := running(t, 5)
	elections := c.elections()
	c.lose(from(1).and(to(2)))
	c.run(10 * second)
	c.lose(nil)
	c.commit(2)
	c.want(c.elections() == elections && c.at(2).Leader() == 1, "the leader has changed")
}

func TestALeaderThatCannotHearOrOfferIsReplaced(t *testing.T) {
	for _, isLost := range []matcher{to(1), from(1).and(is[*engine.Offer])} {
		c := running(t, 5)
		c.lose(isLost)
		c.commit(2)
		c.want(!c.leads(1), "keeper 1 still leads")
	}
}

func TestALeaderWhoseEntriesOnlyTrickleIsReplaced(t *testing.T) {
	const entryMs = 2 * second
	c := running(t, 3)
	dueMs := map[uint64]int64{}
	c.lose(func(m engine.Message) bool {
		offer, isSlow := m.Body.(*engine.Offer)
		if isSlow && m.From == 1 {
			dueMs[m.To] = max(dueMs[m.To], c.nowMs) + entryMs*int64(len(offer.Links))
			c.deliverAfter(dueMs[m.To]-c.nowMs, m)
		}
		return isSlow && m.From == 1
	})
	c.load(15 * second)
	c.want(!c.leads(1), "keeper 1 still leads")
}

func TestKeepersLearnToWaitForASlowLeaderAndThenForget(t *testing.T) {
	testmode.Full(t)
	c := running(t, 5)
	c.setDelay(75)
	before := c.elections()
	for range 100 {
		c.pause(c.at(1).Leader(), 100+c.rand.Int64N(1100))
		c.run(second)
		c.settle()
	}
	c.want(c.elections()-before <= 5, "100 stalls of up to 1.2 s led to %d elections", c.elections()-before)
	c.run(minute)
	leader, began := c.at(1).Leader(), c.nowMs
	c.stop(leader)
	c.commit(leader%5 + 1)
	c.want(c.nowMs-began <= 1500, "after a quiet minute, replacing a dead leader took %d ms of virtual time", c.nowMs-began)
}

func TestDistantKeepersThatNeedEveryVoteSoonHaveALeader(t *testing.T) {
	const mostElections = 5
	for seed := range testmode.Pick[uint64](10, 150) {
		c := newCluster(t, Setting{Keepers: 5}, seed)
		c.settle()
		c.setDelay(150)
		c.stop(c.ids...)
		c.start(c.ids[:4]...)
		before := c.elections()
		c.settle()
		c.want(c.elections()-before <= mostElections, "seed %d: %d elections", seed, c.elections()-before)
	}
}

func TestLeadersStayOnceEveryCommitHasLongBeenSlow(t *testing.T) {
	c := running(t, 3)
	c.lose(func(m engine.Message) bool { // beats repeat the votes, so those in them are held back too
		if is[*engine.Votes](m) {
			c.deliverAfter(3500, m)
		}
		return withoutRounds(m)
	})
	proposeFor := func(seconds int) {
		for range seconds {
			c.propose(1, fmt.Sprint("x", c.nowMs))
			c.run(second)
		}
	}
	proposeFor(30)
	elections, height := c.elections(), c.history.latest().height
	proposeFor(20)
	c.want(c.elections() == elections && c.history.latest().height > height, "%d more elections", c.elections()-elections)
}

func TestLeadersThatAreAllSlowAreRelievedEverMoreRarely(t *testing.T) {
	testmode.Full(t)
	c := running(t, 3)
	before := c.elections()
	c.delay(7*second, isBulk)
	c.padding = strings.Repeat(" ", 16<<10) // so that proposals take that lane
	c.keepProposing(2*minute, c.ids...)
	c.want(c.elections()-before <= 4, "there were %d elections in two minutes", c.elections()-before)
	c.expectNoAccusation()
}

func TestAShortOneWayCutAccusesNoLeader(t *testing.T) {
	testmode.Full(t)
	for _, cutMs := range []int64{1300, 2100, 2600, 4100, 8100, 8600, 17_100} {
		c := running(t, 5)
		cutAt := c.nowMs + 3*second
		c.lose(from(5).and(to(1)).and(func(engine.Message) bool { return cutAt <= c.nowMs && c.nowMs < cutAt+cutMs }))
		c.keepProposing(30*second, 5)
		c.expectNoAccusation()
	}
}

func TestKeepersThatReachNoMajorityAccuseNoLeader(t *testing.T) {
	c := running(t, 5)
	c.lose(from(4, 5).and(to(1, 2, 3)))
	c.insist(3*minute, small, 4, 5)
	c.expectNoAccusation()
	c.lose(nil)
	c.commit(4)
	c.expectNoAccusation()
}

// Each keeper talks only with the hub, which has to lead.
func TestAStarOfKeepersCommitsThroughItsHub(t *testing.T) {
	for _, hub := range []uint64{1, 2, 5} {
		for _, restarts := range []bool{false, true} {
			c := running(t, 5)
			c.lose(func(m engine.Message) bool { return m.From != hub && m.To != hub })
			if restarts {
				c.start(c.ids...)
			}
			c.settle()
			for _, id := range c.ids {
				c.commit(id)
			}
			c.propose(3, large("a"))
			c.expectEverywhere("a")
			c.want(c.leads(hub), "keeper %d does not lead", hub)
			c.expectNoAccusation()
		}
	}
}

func TestTwoBadLinksDeposeNoLeader(t *testing.T) {
	c := running(t, 5)
	c.lose(from(4, 5).and(to(1)))
	tookMs := c.insist(3*minute, small, 4, 5)
	c.want(tookMs <= 12*second, "their proposals took %d ms", tookMs)
	c.expectNoAccusation()
}

func TestALeaderThatRestartsIsNotBlamedForWhatItLost(t *testing.T) {
	c := running(t, 5)
	c.censorWord("lost")
	c.offer(2, "lost")
	c.keepProposing(1750, 3)
	c.commit(3)
	c.lose(from(2).and(to(1))) // so keeper 2 hears of the new run, and gets no beat from it
	c.start(1)
	c.keepProposing(2*second, 3)
	c.expectNoAccusation()
}

func TestLateOffersOfALeaderThatHasGoneAccuseNobody(t *testing.T) {
	c := running(t, 3)
	release := c.hold(from(1).and(is[*engine.Offer]))
	c.keepProposing(second, 1)
	c.elect(2)
	release()
	c.keepProposing(4*second, 2, 3)
	c.expectNoAccusation()
}

func TestALeaderStaysWhileNeededKeepersTakeASnapshot(t *testing.T) {
	for _, test := range []struct {
		count        int
		behind, down []uint64
	}{{3, []uint64{3}, []uint64{2}}, {5, []uint64{4, 5}, []uint64{3}}} {
		c := owingASnapshot(t, test.count, 1, test.behind, test.down)
		c.each(func(k *keeper) { k.transferMs = 25 * second }, test.behind...)
		before := c.elections()
		c.keepProposing(20*second, 1)
		c.want(c.elections() == before, "%d elections among %d", c.elections()-before, test.count)
		c.expectNoAccusation()
		c.commit(1)
	}
}

// narrow lets each bulk lane that matches carry a megabyte a second.
func (c *cluster) narrow(isNarrow matcher) {
	const bytesAMs = 1000
	freeMs := map[[2]uint64]int64{}
	c.lose(func(m engine.Message) bool {
		if m.Urgent() || !isNarrow(m) {
			return false
		}
		lane := [2]uint64{m.From, m.To}
		began := max(freeMs[lane], c.nowMs)
		freeMs[lane] = began + int64(len(m.Encode()))/bytesAMs
		for at := began + tickMs; at < freeMs[lane]; at += tickMs {
			c.after(at-c.nowMs, func() { c.at(m.To).Arriving(m.From) })
		}
		c.deliverAfter(freeMs[lane]-c.nowMs, m)
		return true
	})
}

// complainsOfBursts has three keepers propose 23 MB twice, and reports whether any has complained of its leader.
func (c *cluster) complainsOfBursts() bool {
	g := c.generationOf(c.at(1))
	wantedView := g.wantedView
	for _, itemOf := range []func(string) string{small, large} {
		for i := range 90 {
			c.offer(c.ids[i%3], large(fmt.Sprint("burst ", i, " at ", c.nowMs)))
		}
		c.insist(40*second, itemOf, 2, 3)
	}
	return g.wantedView != wantedView
}

func TestNoFollowerComplainsOfALeaderThatIsOnlySlow(t *testing.T) {
	testmode.Full(t)
	for name, slowDown := range map[string]func(*cluster){
		"distance":         func(c *cluster) { c.setDelay(450) },
		"all links":        func(c *cluster) { c.narrow(from(c.ids...)) },
		"leader's links":   func(c *cluster) { c.narrow(from(1)) },
		"followers' links": func(c *cluster) { c.narrow(to(2, 3)) },
		"disks":            func(c *cluster) { c.each(func(k *keeper) { k.writeMs = 3 * second }, c.ids...) },
	} {
		c := running(t, 3)
		slowDown(c)
		c.want(!c.complainsOfBursts(), "with slow %s, a follower has complained", name)
	}
}

func TestReadsGoOnBesideFollowersThatAreDown(t *testing.T) {
	c := running(t, 5)
	c.stop(5)
	one := c.readMs(2)
	c.stop(4)
	first, next := c.readMs(2), c.readMs(2)
	c.want(one <= 10 && first <= 1100 && next <= 10, "in virtual time, a read took %d ms with one down, and then %d and %d ms with two", one, first, next)
}

func TestAFarFollowerOfThreeSlowsNoOthersReads(t *testing.T) {
	const far, oneWayMs = 3, 450
	c := running(t, 3)
	c.delay(oneWayMs, func(m engine.Message) bool { return m.From == far || m.To == far })
	c.run(5 * second)
	tookMs := c.readMs(2)
	c.want(tookMs < oneWayMs, "a read at the near follower took %d ms of virtual time", tookMs)
}

func TestKeepersThatCannotCommitSaySoAndKeepTheirProposals(t *testing.T) {
	c := running(t, 3)
	c.lose(withoutRounds)
	saidSo := false
	for i := range 20 {
		c.propose(1, fmt.Sprint("must wait ", i))
		c.run(500)
		saidSo = saidSo || strings.Contains(c.status(1).Waiting, "not reaching")
	}
	c.want(saidSo && !c.has(1, "must wait 0"), "the status has not said that nothing is committed")
	c.lose(nil)
	c.commit(1)
	for i := range 20 {
		c.want(c.has(1, fmt.Sprint("must wait ", i)), "proposal %d has not outlasted the outage", i)
	}
}

func TestReadsLoseNoTimeWithAMinority(t *testing.T) {
	const reads = 200
	c, inquiries := running(t, 6), 0
	c.lose(func(m engine.Message) bool {
		inquiries += btoi(is[*engine.Inquiry](m))
		return false
	})
	for range reads {
		c.readMs(1)
	}
	c.want(inquiries <= reads*(len(c.ids)-1), "%d reads took %d inquiries", reads, inquiries)
	for _, pair := range [][]uint64{{2, 3}, {4, 5}} {
		c.partition(pair)
		var lostMs int64
		for range reads {
			lostMs += max(c.readMs(1)-4, 0)
		}
		c.want(lostMs <= 3*tickMs, "without keepers %v, reads lost %d ms", pair, lostMs)
		c.partition()
		c.run(2 * second)
	}
}
