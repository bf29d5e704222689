package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// leading returns keepers of which a majority had clocks that were ahead, and have just been put right.
func leading(t *testing.T, keepers int, ahead time.Duration) *cluster {
	c := running(t, keepers)
	for _, skew := range []time.Duration{ahead, 0} {
		for _, id := range c.ids[:keepers/2+1] {
			c.keepers[id].skewMs = skew.Milliseconds()
		}
		c.run(4 * time.Second)
		c.commit(1)
	}
	return c
}

// expectPace checks that stamps move nearly as fast as true time while something happens, and no faster.
func (c *cluster) expectPace(via uint64, during func()) {
	c.Helper()
	const slackMs = 300
	before, fromMs := c.commit(via).Stamp, c.nowMs
	during()
	moved := c.commit(via).Stamp - before
	if passed := c.nowMs - fromMs; moved > passed+slackMs || moved < passed-passed/recordtime.CatchUpDivisor-slackMs {
		c.Errorf("in %d ms record time moved by %d ms", passed, moved)
	}
}

func TestRecordTimeRunsOnAfterFastClocksArePutRight(t *testing.T) {
	for _, keepers := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(keepers, " keepers"), func(t *testing.T) {
			c := leading(t, keepers, 24*time.Hour)
			for _, id := range c.ids {
				c.expectPace(id, func() { c.run(10 * time.Second) })
				if waiting := c.keepers[id].Status().Waiting; waiting != "" {
					t.Errorf("keeper %d says %q", id, waiting)
				}
			}
		})
	}
}

func TestRecordTimeKeepsItsPaceThroughARestartANewLeaderAndAnOutage(t *testing.T) {
	c := leading(t, 5, 24*time.Hour)
	c.expectPace(1, func() {
		c.start(2)
		c.settle()
	})
	c.expectPace(3, func() { c.campaign(2) })
	c.expectPace(3, func() {
		c.sides = split([]uint64{1, 2}, []uint64{3, 4})
		c.run(20 * time.Second)
		c.sides = nil
		c.settle()
	})
}

func TestRecordTimeComesBackToTheClocks(t *testing.T) {
	testmode.Full(t)
	const ahead = 12 * time.Second
	c := leading(t, 3, ahead)
	for range recordtime.CatchUpDivisor {
		c.expectPace(2, func() { c.run(ahead) })
	}
	for _, id := range c.ids {
		c.expectTrueStamp(id)
	}
}

// expectOneTime checks that every keeper's time is that of a new stamp.
func (c *cluster) expectOneTime() {
	c.Helper()
	stamp := c.commit(1).Stamp
	for _, id := range c.ids {
		if off := c.keepers[id].Now() - stamp; max(off, -off) > MaxClockErrorMs {
			c.Errorf("the time of keeper %d is %d ms from the log's", id, off)
		}
	}
}

func (c *cluster) skewAll(skew time.Duration) {
	for _, k := range c.keepers {
		k.skewMs = skew.Milliseconds()
	}
}

// outage stops all keepers but the last for a time, and has the first lead afterwards.
func (c *cluster) outage(length time.Duration) {
	most := c.ids[:len(c.ids)-1]
	c.stop(most...)
	c.run(length)
	c.start(most...)
	c.until("the first keeper to lead", func() bool { return c.leads(1) })
}

func TestAKeeperThatStaysUpMeasuresAnOutageForAll(t *testing.T) {
	for _, length := range []time.Duration{2 * time.Second, 25 * time.Second} {
		for _, ahead := range []time.Duration{20 * time.Second, time.Hour} {
			t.Run(fmt.Sprint(length, " while ", ahead, " ahead"), func(t *testing.T) {
				c := leading(t, 5, ahead)
				c.expectPace(1, func() { c.outage(length) })
				c.expectOneTime()
				c.expectPace(1, func() { c.campaign(5) })
			})
		}
	}
}

func TestANewLeaderWaitsAMomentForAKeeperThatStayedUp(t *testing.T) {
	c := leading(t, 5, time.Hour)
	c.expectPace(1, func() {
		c.partition([]uint64{5})
		c.outage(25 * time.Second)
		c.propose(1, "at once")
		c.sides = nil
	})
}

func TestAnOutageIsMeasuredIfClocksArePutBackDuringIt(t *testing.T) {
	c := running(t, 5)
	c.run(time.Second)
	c.expectPace(1, func() {
		c.stop(1, 2, 3, 4)
		c.run(20 * time.Second)
		c.skewAll(-time.Hour)
		c.outage(5 * time.Second)
	})
	c.expectOneTime()
}

func TestAKeeperThatWasCutOffThroughAnOutageTakesTheLogsTime(t *testing.T) {
	for _, ahead := range []time.Duration{20 * time.Second, time.Hour} {
		for _, hearsLeader := range []bool{true, false} {
			t.Run(fmt.Sprint(ahead, " ahead, hears the leader: ", hearsLeader), func(t *testing.T) {
				c := leading(t, 5, ahead)
				c.partition([]uint64{5})
				c.outage(25 * time.Second)
				c.expectPace(1, func() {
					c.sides = nil
					c.divert = func(m Message) bool { return !hearsLeader && m.kind == kindBeat && m.From == 1 && m.To == 5 }
					c.run(time.Second)
					c.expectOneTime()
					if c.campaign(5); !c.leads(5) {
						t.Fatal("it does not lead")
					}
				})
			})
		}
	}
}

func TestAStampThatWasNeverCommittedLeavesNoKeeperAhead(t *testing.T) {
	c := running(t, 3)
	c.divert = func(m Message) bool { return !m.Urgent() }
	c.skewAll(time.Hour)
	c.run(time.Second)
	c.propose(1, "lost")
	c.partition([]uint64{1})
	c.skewAll(0)
	c.divert = nil
	c.run(4 * time.Second)
	c.commit(2)
	c.sides = nil
	c.run(2 * time.Second)
	c.expectOneTime()
	c.campaign(1)
	c.expectTrueStamp(1)
}

func TestTheRecordGoesOnIfOnlyItsLeaderRemembersFastClocks(t *testing.T) {
	c := running(t, 3)
	c.partition([]uint64{3})
	c.run(4 * time.Second)
	c.divert = func(m Message) bool { return !m.Urgent() }
	c.skewAll(time.Hour)
	c.run(time.Second)
	c.propose(1, "x")
	c.skewAll(0)
	c.start(2)
	c.expectSurvival()
}

func TestOneKeepersCountOfALongOutageIsNotFollowed(t *testing.T) {
	c := leading(t, 5, time.Hour)
	before := c.commit(1).Stamp
	c.outage(5 * time.Minute)
	if moved := c.commit(1).Stamp - before; moved > recordtime.StartAllowanceMs {
		t.Errorf("record time moved by %d ms on one keeper's word", moved)
	}
	c.run(time.Second)
	c.expectOneTime()
	c.expectPace(1, func() { c.campaign(5) })
}
