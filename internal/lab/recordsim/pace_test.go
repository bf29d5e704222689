package recordsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/pace"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// loadStepMs is the time between two proposals of a steady load.
const loadStepMs = 100

// servingMs allows for two reminders and a fetch.
const servingMs = 1500

func (c *cluster) lagging() []uint64 {
	return slices.DeleteFunc(c.up(), func(id uint64) bool { return !c.status(id).Lagging })
}

// load proposes steadily through the last keeper, while each one that is starved runs for 30 ms in each 1.8 s.
// It returns those that have lagged, and the most that did at once.
func (c *cluster) load(lengthMs int64, starved ...uint64) (lagged set, atOnce int) {
	c.t.Helper()
	const stepMs, sliceMs, periodMs = 10, 30, 1800
	for at := int64(0); at < lengthMs; at += stepMs {
		if at%loadStepMs == 0 {
			c.offer(c.ids[len(c.ids)-1], fmt.Sprint("load ", c.nowMs))
			lagged, atOnce = lagged|setOf(c.lagging()...), max(atOnce, len(c.lagging()))
		}
		for _, id := range starved {
			if at%periodMs < periodMs-sliceMs {
				c.at(id).paused = true
			} else {
				c.resume(c.at(id))
			}
		}
		c.run(stepMs)
	}
	return lagged, atOnce
}

func (c *cluster) each(change func(*keeper), ids ...uint64) {
	for _, id := range ids {
		change(c.at(id))
	}
}

func hang(k *keeper) { k.machineHangs = true }

func TestAKeeperThatGetsNothingDoneLagsAndGivesUpTheLead(t *testing.T) {
	testmode.Full(t)
	for _, fault := range []struct {
		name, reason string
		strike       func(k *keeper)
		starves      bool
	}{
		{name: "a stuck Machine", reason: "has stopped applying", strike: hang},
		{name: "a hung disk", reason: "has stopped applying", strike: func(k *keeper) { k.diskHangs = true }},
		{name: "a slow Machine", reason: "has fallen behind", strike: func(k *keeper) { k.applyMs = second }},
		{name: "a starved process", reason: "too little processor time", strike: func(*keeper) {}, starves: true},
	} {
		for role, id := range map[string]uint64{"leader": 1, "follower": 2} {
			t.Run(fault.name+" at the "+role, func(t *testing.T) {
				c := running(t, 5)
				fault.strike(c.at(id))
				_, atOnce := c.load(30*second, []uint64{id}[:btoi(fault.starves)]...)
				c.want(c.status(id).Lagging && atOnce == 1, "%d keepers lagged", atOnce)
				c.expectWaiting(id, fault.reason)
				c.commit(5)
				c.want(c.at(5).Leader() != id, "it still leads")
			})
		}
	}
}

func TestAKeeperStopsLaggingOnceItHasCaughtUp(t *testing.T) {
	c := running(t, 3)
	hang(c.at(2))
	c.load(5 * second)
	c.at(2).machineHangs, c.at(2).applyMs = false, loadStepMs/2 // at this pace it needs 5 s to make up for the 5 s that it lost
	c.load(3 * second)
	c.want(slices.Equal(c.lagging(), []uint64{2}), "keepers %v lag while keeper 2 catches up", c.lagging())
	c.load(5 * second)
	c.want(len(c.lagging()) == 0, "keepers %v still lag", c.lagging())
}

func TestAKeeperThatLagsOrRecoversIsLiveButNotWorking(t *testing.T) {
	c := running(t, 5)
	hang(c.at(2))
	c.start(3)
	c.at(3).diskHangs = true
	c.load(5 * second)
	for _, id := range []uint64{1, 2, 4} {
		s := c.status(id)
		c.want(len(s.Live) == 5 && slices.Equal(s.Working, []uint64{1, 4, 5}), "keeper %d has %v live and %v working", id, s.Live, s.Working)
	}
}

func TestALongApplyOnEveryKeeperTakesNoMajorityOut(t *testing.T) {
	testmode.Full(t)
	for _, test := range []struct {
		seconds    [5]int64
		mayLagMost int
	}{{[5]int64{40, 40, 40, 40, 40}, 0}, {[5]int64{20, 20, 14, 20, 20}, 0}, {[5]int64{16, 18, 20, 22, 24}, 2}} {
		c := running(t, 5)
		elections := c.elections()
		for i, seconds := range test.seconds {
			c.at(c.ids[i]).heavyMs = seconds * second
		}
		c.propose(1, "heavy")
		lagged, atOnce := c.load(50 * second)
		c.want(atOnce <= test.mayLagMost && len(c.lagging()) == 0 && c.elections() == elections, "with %v s, these lagged: %v", test.seconds, lagged)
	}
}

func TestNoKeeperLagsWhenAllAreStarvedOrOnePausesOnce(t *testing.T) {
	c := running(t, 5)
	c.at(2).paused = true
	c.load(20 * second)
	c.resume(c.at(2))
	lagged, _ := c.load(5 * second)
	c.want(lagged == 0, "after one pause, these lagged: %v", lagged)
	lagged, _ = c.load(minute, c.ids...)
	c.want(lagged == 0, "when all were starved, these lagged: %v", lagged)
}

func TestStuckKeepersLagEvenIfTheyAreMostOrAll(t *testing.T) {
	c := running(t, 3)
	c.each(hang, 1, 2)
	c.load(15 * second)
	c.want(slices.Equal(c.lagging(), []uint64{1, 2}) && c.leads(3), "keepers %v lag", c.lagging())
	lone := running(t, 1)
	hang(lone.at(1))
	lone.load(minute + second)
	lone.want(lone.status(1).Lagging, "a lone keeper does not lag")
	lone.expectWaiting(1, "a minute")
}

func TestALaggingKeeperHandsOnWhatOnlyItHolds(t *testing.T) {
	c := running(t, 3)
	hang(c.at(2))
	c.load(5 * second)
	c.partition([]uint64{3})
	c.propose(1, "x")
	c.stop(1)
	c.partition()
	c.commit(3)
	c.want(c.has(3, "x"), "keeper 3 lacks what was committed without it")
	c.until("keeper 3 to lead", func() bool { return c.leads(3) })
}

func TestPostsDoNotHideAHangOfAllKeepers(t *testing.T) {
	testmode.Full(t)
	for _, hangMs := range []int64{20 * second, 90 * second} {
		for _, count := range []int{1, 3, 5} {
			c := running(t, count)
			c.each(hang, c.ids...)
			c.load(hangMs)
			c.each(func(k *keeper) { c.want(k.Status().Waiting != "", "%v of %d waits for nothing", k, count) }, c.ids...)
			c.each(c.mend, c.ids...)
			c.commit(1)
		}
	}
}

func TestBusyKeepersAndAStuckMinorityLeaveNoGap(t *testing.T) {
	testmode.Full(t)
	for name, strike := range map[string]func(*cluster){
		"each entry takes all the time that there is": func(c *cluster) { c.each(func(k *keeper) { k.applyMs = loadStepMs }, c.ids...) },
		"a burst takes 8 s to apply": func(c *cluster) {
			c.each(func(k *keeper) { k.heavyMs = 8 * second }, c.ids...)
			c.propose(1, "heavy")
		},
		"two are stuck":           func(c *cluster) { c.each(hang, 2, 3) },
		"two cannot store proofs": func(c *cluster) { c.each(func(k *keeper) { k.storesNoProofs = true }, 2, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			c := running(t, 5)
			first := c.commit(1)
			strike(c)
			c.load(30 * second)
			c.want(c.history.latest().height-first.height >= 250, "too few entries were logged")
			for s := c.history.latest(); s != first; s = s.parent {
				c.want(s.stamp-s.parent.stamp <= 2*loadStepMs, "entry %d follows a gap of %d ms", s.index, s.stamp-s.parent.stamp)
			}
		})
	}
}

func TestKeepersThatCanStoreNoProofSaySoAndOrdersStillPass(t *testing.T) {
	c := running(t, 3)
	elections := c.elections()
	c.each(func(k *keeper) { k.storesNoProofs = true }, c.ids...)
	c.run(second)
	c.load(minute)
	c.want(c.history.latest().height >= 500 && !c.status(2).Lagging && c.elections() == elections, "%d entries were logged", c.history.latest().height)
	c.expectWaiting(2, "cannot store openings' proofs")
	c.each(func(k *keeper) { k.storesNoProofs = false }, c.ids...)
	c.run(second)
	c.propose(2, "x")
	c.want(c.has(2, "x") && c.status(2).Waiting == "", "the record does not run again")
}

func TestALeaderThatAloneCannotStoreProofsHandsOver(t *testing.T) {
	c := running(t, 3)
	c.at(1).storesNoProofs = true
	c.load(5 * second)
	c.want(c.status(1).Lagging && !c.leads(1), "it still serves")
	c.expectWaiting(1, "cannot store openings' proofs")
}

func TestALeaderWhoseDiskHangsResignsAndLaterHalts(t *testing.T) {
	c := running(t, 3)
	k := c.at(1)
	k.diskHangs = true
	c.commit(2)
	c.until("another leader", func() bool { return c.leads(2) || c.leads(3) })
	for range pace.DeadDisk.Milliseconds() / tickMs {
		k.Tick()
	}
	_, err := k.Output()
	c.want(err != nil && strings.Contains(err.Error(), "no write"), "the node gave %v", err)
}

func TestALeaderWhoseDiskHangsResignsThoughTheOthersAreSlow(t *testing.T) {
	c := running(t, 3)
	c.at(1).diskHangs, c.at(2).writeMs, c.at(3).writeMs = true, 3*second, 3*second
	for i := range 60 {
		c.propose(2, fmt.Sprint("x", i))
		c.run(second)
	}
	c.want(c.leads(2) || c.leads(3), "no other keeper leads")
}

func TestAnElectionEndsThoughEveryWriteTakesSeconds(t *testing.T) {
	for _, writeMs := range []int64{3200, 4500} {
		c := running(t, 3)
		c.stop(1)
		c.each(func(k *keeper) { k.writeMs = writeMs }, c.ids...)
		if !c.await(2*minute, func() bool { return c.leads(2) || c.leads(3) }) {
			t.Fatalf("with writes of %d ms there is no leader after two minutes", writeMs)
		}
		leader := c.ids[slices.IndexFunc(c.ids, c.leads)]
		for i := range 30 {
			c.propose(leader, fmt.Sprint("x", i))
			c.run(second)
			if !c.leads(leader) {
				t.Fatalf("with writes of %d ms the leader goes, though no other could do better", writeMs)
			}
		}
	}
}

func TestKeepersWithVerySlowDisksElectOnceAndKeepTheirLeader(t *testing.T) {
	testmode.Full(t)
	for name, strike := range map[string]func(c *cluster) (slowed []uint64){
		"the leader dies":          func(c *cluster) []uint64 { c.stop(1); return c.ids },
		"all restart":              func(c *cluster) []uint64 { c.start(c.ids...); return c.ids },
		"all stay up":              func(c *cluster) []uint64 { return c.ids },
		"only a candidate is slow": func(c *cluster) []uint64 { c.stop(1); return c.ids[:len(c.ids)-1] },
		"only voters are slow":     func(c *cluster) []uint64 { c.stop(1); return c.ids[2:] },
	} {
		for _, keepers := range []int{3, 5} {
			for _, writeMs := range []int64{5 * second, 10_100, 30 * second} {
				t.Run(fmt.Sprint(name, ", ", keepers, " keepers, ", writeMs, " ms"), func(t *testing.T) {
					c := running(t, keepers)
					before := c.elections()
					c.each(func(k *keeper) { k.writeMs = writeMs }, strike(c)...)
					for range 12 * writeMs / second {
						c.propose(2, "x")
						c.run(second)
					}
					c.want(c.elections() <= before+2 && c.has(2, "x"), "in the time of 12 writes: %d elections, committed: %t", c.elections()-before, c.has(2, "x"))
				})
			}
		}
	}
}

func TestNoKeeperLagsForADiskThatIsAsQuickAsMost(t *testing.T) {
	testmode.Full(t)
	c := running(t, 5)
	for _, id := range []uint64{3, 4, 5} { // their writes end at different times
		c.at(id).writeMs = 6 * second
		c.load(2500)
	}
	c.load(20 * second)
	lagged, _ := c.load(minute)
	c.want(lagged == 0, "these lagged: %v", lagged)
}

// jam loses a large message that matches, and then all that follow on its connection, as TCP does on a link with a wrong MTU.
func (c *cluster) jam(matches matcher) {
	const packetBytes = 1400
	type connection struct {
		from, to uint64
		urgent   bool
	}
	jammed := map[connection]bool{}
	c.lose(func(m engine.Message) bool {
		lane := connection{m.From, m.To, m.Urgent()}
		jammed[lane] = jammed[lane] || matches(m) && len(m.Encode()) > packetBytes
		return jammed[lane]
	})
}

// slowDown lets the delay of the messages that match grow so gently that no timeout notices.
func (c *cluster) slowDown(toMs int64, matches matcher) {
	for ms := int64(0); ms <= toMs; ms += 50 {
		c.delay(ms, matches)
		c.run(250)
	}
}

func TestAKeeperWithABadLinkSaysSoAndTheOthersCarryOn(t *testing.T) {
	testmode.Full(t)
	for name, strike := range map[string]func(*cluster, uint64){
		"sends slowly":              func(c *cluster, id uint64) { c.slowDown(1200, from(id)) },
		"receives slowly":           func(c *cluster, id uint64) { c.slowDown(1200, to(id)) },
		"is mute":                   func(c *cluster, id uint64) { c.lose(from(id)) },
		"is deaf":                   func(c *cluster, id uint64) { c.lose(to(id)) },
		"sends no large packets":    func(c *cluster, id uint64) { c.jam(from(id)) },
		"receives no large packets": func(c *cluster, id uint64) { c.jam(to(id)) },
	} {
		for role, id := range map[string]uint64{"leader": 1, "follower": 2} {
			for _, count := range []int{3, 5, 6} {
				t.Run(fmt.Sprint(role, " of ", count, " ", name), func(t *testing.T) {
					c := running(t, count)
					strike(c, id)
					c.run(8 * second)
					term := c.status(3).Term
					c.load(12 * second)
					c.commit(3)
					for _, other := range c.ids {
						s := c.status(other)
						c.want((s.Waiting == "") == (other != id), "keeper %d says %q", other, s.Waiting)
						c.want(other == id || s.Leader != id && s.Term == term && !slices.Contains(s.Working, id),
							"keeper %d follows %d in term %d, after term %d, and sees %v working", other, s.Leader, s.Term, term, s.Working)
					}
					c.lose(nil)
					c.until("the keeper to serve again", func() bool { return c.status(id).Waiting == "" })
				})
			}
		}
	}
}

// expectServing has a keeper serve all the time, and commit and read promptly each time.
func (c *cluster) expectServing(id uint64, lengthMs int64) {
	c.t.Helper()
	for end := c.nowMs + lengthMs; c.nowMs < end && !c.t.Failed(); {
		for _, itemOf := range []func(string) string{small, large} {
			began, item := c.nowMs, itemOf(fmt.Sprint("post at ", c.nowMs))
			c.offer(id, item)
			c.until("a commit", func() bool { return c.has(id, item) || c.at(id).whyNotServing() != "" })
			c.want(c.at(id).whyNotServing() == "" && !c.status(id).Lagging, "keeper %d does not serve", id)
			c.readMs(id)
			c.want(c.nowMs-began <= servingMs, "a commit and a read took %d ms", c.nowMs-began)
		}
		c.run(loadStepMs)
	}
}

func TestAFollowerThatCannotCallTheLeaderServesThroughTheOthers(t *testing.T) {
	testmode.Full(t)
	c := running(t, 5)
	c.lose(from(2).and(to(1)))
	c.run(2 * second)
	c.expectServing(2, 10*second)
	c.want(c.leads(1), "one bad link has cost an election")
	c.expectWaiting(2, "link to the leader")
}

func TestFollowersThatReachOnlyTheLeaderSendTheirHostsThere(t *testing.T) {
	c := running(t, 5)
	c.lose(from(2, 3, 4, 5).and(to(2, 3, 4, 5)))
	c.run(10 * second)
	c.commit(1)
	c.want(slices.Equal(c.lagging(), c.ids[1:]) && c.status(1).Waiting == "", "keepers %v lag", c.lagging())
}

func TestALongMessageThatIsStillArrivingIsNoJam(t *testing.T) {
	c := running(t, 3)
	c.lose(from(2).and(isBulk))
	for range 20 {
		c.each(func(k *keeper) { k.Arriving(2) }, 1, 3)
		lagged, _ := c.load(second)
		c.want(lagged == 0, "these lagged: %v", lagged)
	}
}

func TestSlowLinksEverywhereTakeNobodyOut(t *testing.T) {
	c := running(t, 5)
	elections := c.elections()
	c.slowDown(700, from(c.ids...))
	lagged, _ := c.load(15 * second)
	c.want(lagged == 0 && c.elections() == elections, "these lagged: %v; %d elections", lagged, c.elections()-elections)
}
