package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
)

// expectTrueStamp commits through a keeper and compares the stamp with true
// time. The slack is for whole milliseconds and uneven trips.
func (c *cluster) expectTrueStamp(via uint64) {
	c.Helper()
	const slackMs = 3
	from := epochMs + c.nowMs
	if stamp := c.commit(via).Stamp; stamp < from-slackMs || stamp > epochMs+c.nowMs+slackMs {
		c.Errorf("the stamp is off by %d ms", stamp-from)
	}
}

func TestOneWrongClockMovesNothing(t *testing.T) {
	testmode.Full(t)
	for _, size := range []struct{ keepers, up int }{{5, 5}, {5, 4}, {5, 3}, {3, 3}, {3, 2}} {
		for _, wrong := range []uint64{1, 2} { // the leader, and a follower
			t.Run(fmt.Sprintf("keeper %d of %v", wrong, size), func(t *testing.T) {
				c := running(t, size.keepers)
				c.delayMs = 75
				c.stop(c.ids[size.up:]...)
				c.run(5 * time.Second)
				c.commit(1)
				for _, skew := range []int64{90_000, -90_000, 0} {
					c.keepers[wrong].skewMs = skew
					for range 20 {
						c.expectTrueStamp(1)
					}
				}
			})
		}
	}
}

func TestTwoWrongClocksOfFiveMoveNothingWhileOthersAreCutOff(t *testing.T) {
	testmode.Full(t)
	for _, skew := range []int64{15_000, -15_000} {
		for _, wrong := range [][]uint64{{1, 2}, {2, 3}} {
			for _, cutOff := range [][]uint64{{4, 5}, {1, 5}, {5}} {
				t.Run(fmt.Sprintf("keepers %v off by %d ms, %v cut off", wrong, skew, cutOff), func(t *testing.T) {
					c := running(t, 5)
					for _, id := range wrong {
						c.keepers[id].skewMs = skew
					}
					c.run(5 * time.Second)
					for _, sides := range []sides{split(cutOff), nil} {
						c.sides = sides
						for range 10 {
							c.run(time.Second)
							c.expectTrueStamp(3)
						}
					}
				})
			}
		}
	}
}

func TestThreeKeepersOfFiveThatStartWithTwoWrongClocksWaitForTheRest(t *testing.T) {
	c := running(t, 5)
	c.stop(c.ids...)
	for _, id := range []uint64{1, 2, 3} {
		c.start(id)
		must(0, c.keepers[id].Vouch())
	}
	c.keepers[1].skewMs, c.keepers[2].skewMs = 15_000, 15_000
	c.expectStuck(3)
	c.start(4, 5)
	c.expectTrueStamp(3)
}

func TestStampsNeverGoBackAcrossLeadersAndRestarts(t *testing.T) {
	c := running(t, 3)
	last := c.commit(1)
	c.run(time.Second)
	c.compact(c.keepers[2].journal.snapshot())
	c.run(time.Second)
	for _, k := range c.keepers {
		k.skewMs = -60_000
	}
	for _, leader := range c.ids {
		stoppedMs := c.nowMs
		c.start(c.ids...)
		c.settle()
		c.campaign(leader)
		next := c.commit(leader)
		// The clocks cannot tell how long the keepers were down.
		if moved := next.Stamp - last.Stamp; moved < 0 || moved > c.nowMs-stoppedMs {
			t.Errorf("under keeper %d time moved by %d ms", leader, moved)
		}
		last = next
	}
}

func TestBeatsThatWaitedOutAPauseDoNotTurnTimeBack(t *testing.T) {
	c := running(t, 5)
	c.run(time.Second)
	k := c.keepers[1]
	k.paused = true
	c.run(400 * time.Millisecond)
	for _, id := range c.ids[1:] { // the whole cluster is frozen, so keeper 1 still leads
		c.keepers[id].paused = true
	}
	c.run(20 * time.Second)
	k.paused = false
	c.run(time.Millisecond)
	if now, agreed := k.time.Read(); agreed || now < epochMs+c.nowMs-3 {
		t.Errorf("the time is off by %d ms, and agreed is %v", now-epochMs-c.nowMs, agreed)
	}
}

func TestALeaderThatCannotCommitSaysSoAndStampsProposalsAsTheyCome(t *testing.T) {
	c := running(t, 3)
	first := c.commit(1)
	c.divert = func(m Message) bool { return !m.Urgent() } // heartbeats pass, so it stays leader
	c.expectStuck(1)
	if waiting := c.keepers[1].Status().Waiting; !strings.Contains(waiting, "not reaching") {
		t.Errorf("the status says %q", waiting)
	}
	c.divert = nil
	kept := 0
	for e, err := range Entries(c.keepers[1].cfg.Log, first.Index, c.commit(1).Index) {
		if string(must(e, err).Data) == "must wait" {
			if late := e.Stamp - first.Stamp - int64(kept)*520; late < 0 || late > 5 { // expectStuck proposes every 520 ms
				t.Errorf("entry %d is stamped %d ms after it was proposed", e.Index, late)
			}
			kept++
		}
	}
	if kept != 20 {
		t.Errorf("%d of 20 proposals outlasted the outage", kept)
	}
}

func TestStampsKeepFlowingBetweenDistantKeepers(t *testing.T) {
	c := running(t, 5)
	c.delayMs = 400
	c.run(10 * time.Second)
	first := c.commit(1)
	for range 200 {
		c.propose(1, "tick")
	}
	previous := int64(0)
	for e, err := range Entries(c.keepers[1].cfg.Log, first.Index+1, c.commit(1).Index) {
		if gap := must(e, err).Stamp - previous; previous != 0 && gap > 50 {
			t.Errorf("entry %d follows a gap of %d ms", e.Index, gap)
		}
		previous = e.Stamp
	}
}

func TestTwoClocksThatNeverAgreedStampNothing(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.keepers[2].skewMs = -90_000
	c.settle()
	c.expectStuck(1)
	if waiting := c.keepers[1].Status().Waiting; !strings.Contains(waiting, "clock") {
		t.Errorf("the status says %q", waiting)
	}
	c.keepers[2].skewMs = 0
	c.expectTrueStamp(1)
}

func TestABareMajorityRunsOnThoughOneClockDrifts(t *testing.T) {
	testmode.Full(t)
	for _, keepers := range []int{2, 3} {
		for _, drift := range []int64{500, -500} {
			t.Run(fmt.Sprintf("%d keepers, and the leader gains %d ppm", keepers, drift), func(t *testing.T) {
				t.Parallel()
				c := running(t, keepers)
				c.stop(c.ids[2:]...)
				c.keepers[1].driftPPM = drift
				term := c.keepers[1].Status().Term
				for range 70 {
					c.run(time.Minute)
					c.commit(1)
				}
				if apart := c.keepers[1].Now() - c.keepers[2].Now(); max(apart, -apart) > MaxClockErrorMs {
					t.Errorf("their record times are %d ms apart", apart)
				}
				if s := c.keepers[2].Status(); s.Term != term {
					t.Errorf("a sound leader was deposed: %+v", s)
				}
			})
		}
	}
}
