package recordsim

import (
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/pace"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// While record time is ahead of the clocks, it loses one part in catchUpDivisor.
const catchUpDivisor = 64

// expectTrueStamp commits through a keeper, and compares the stamp with true time. The slack is for whole milliseconds and uneven trips.
func (c *cluster) expectTrueStamp(via uint64) {
	c.t.Helper()
	const slackMs = 3
	began := c.trueMs()
	stamp := c.commit(via).stamp
	c.want(began-slackMs <= stamp && stamp <= c.trueMs()+slackMs, "the stamp is off by %d ms", stamp-began)
}

// skew sets clocks. If that leaves too few right, stamps have no bounds.
func (c *cluster) skew(ms int64, ids ...uint64) {
	c.bounds.isOff = c.bounds.isOff || 2*len(ids) >= len(c.ids)
	for _, id := range ids {
		c.at(id).skewMs = ms
	}
}

func apart(a, b int64) int64 { return max(a-b, b-a) }

func TestOneWrongClockMovesNothing(t *testing.T) {
	testmode.Full(t)
	for _, size := range []struct{ keepers, up int }{{6, 6}, {6, 4}, {5, 5}, {5, 4}, {5, 3}, {3, 3}, {3, 2}} {
		for _, wrong := range []uint64{1, 2} { // the leader, and a follower
			t.Run(fmt.Sprintf("keeper %d of %v", wrong, size), func(t *testing.T) {
				c := running(t, size.keepers)
				c.setDelay(75)
				c.stop(c.ids[size.up:]...)
				c.run(5 * second)
				c.commit(1)
				for _, skewMs := range []int64{90 * second, -90 * second, 0} {
					c.skew(skewMs, wrong)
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
	for _, skewMs := range []int64{15 * second, -15 * second} {
		for _, wrong := range [][]uint64{{1, 2}, {2, 3}} {
			for _, cutOff := range [][]uint64{{4, 5}, {1, 5}, {5}} {
				t.Run(fmt.Sprintf("keepers %v off by %d ms, %v cut off", wrong, skewMs, cutOff), func(t *testing.T) {
					c := running(t, 5)
					c.skew(skewMs, wrong...)
					c.run(5 * second)
					for _, side := range [][]uint64{cutOff, nil} {
						c.partition(side)
						for range 10 {
							c.run(second)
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
	c.start(1, 2, 3)
	c.vouch(1, 2, 3)
	c.skew(15*second, 1, 2)
	c.expectStuck(3)
	c.start(4, 5)
	c.expectTrueStamp(3)
}

func TestStampsNeverGoBackAcrossLeadersAndRestarts(t *testing.T) {
	c := running(t, 3)
	last := c.commit(1)
	c.compact(0)
	c.skew(-minute, c.ids...)
	for _, leader := range c.ids {
		stoppedMs := c.nowMs
		c.start(c.ids...)
		c.settle()
		c.elect(leader)
		next := c.commit(leader)
		moved := next.stamp - last.stamp // the clocks cannot tell how long the keepers were down
		c.want(0 <= moved && moved <= c.nowMs-stoppedMs, "under keeper %d time moved by %d ms", leader, moved)
		last = next
	}
}

func TestBeatsThatWaitedOutAPauseDoNotTurnTimeBack(t *testing.T) {
	c := running(t, 5)
	c.at(1).paused = true
	c.run(400)
	for _, id := range c.ids[1:] { // the whole cluster is frozen, so keeper 1 still leads
		c.at(id).paused = true
	}
	c.run(20 * second)
	c.resume(c.at(1))
	c.run(1)
	c.want(c.at(1).Now() >= c.trueMs()-3, "the time is off by %d ms", c.at(1).Now()-c.trueMs())
}

func TestStampsKeepFlowingBetweenDistantKeepers(t *testing.T) {
	c := running(t, 5)
	c.setDelay(400)
	c.run(10 * second)
	first := c.commit(1)
	for i := range 200 {
		c.propose(1, fmt.Sprint("tick ", i))
	}
	for s := c.commit(1); s.parent != first; s = s.parent {
		c.want(s.stamp-s.parent.stamp <= 50, "entry %d follows a gap of %d ms", s.index, s.stamp-s.parent.stamp)
	}
}

func TestTwoClocksThatNeverAgreedStampNothing(t *testing.T) {
	for _, skewMs := range []int64{-900, -90 * second} {
		c := newCluster(t, Setting{Keepers: 2}, 1)
		c.skew(skewMs, 2)
		c.settle()
		c.want(slices.Equal(c.lagging(), c.ids), "only keepers %v lag", c.lagging())
		c.expectStuck(1)
		c.expectWaiting(1, "clock")
		c.skew(0, 2)
		c.expectTrueStamp(1)
	}
}

func TestABareMajorityRunsOnThoughOneClockDrifts(t *testing.T) {
	testmode.Full(t)
	for _, keepers := range []int{2, 3} {
		for _, drift := range []int64{500, -500} {
			c := running(t, keepers)
			c.stop(c.ids[2:]...)
			c.at(1).driftPPM, c.bounds.isOff = drift, true
			elections := c.elections()
			for range 70 {
				c.run(minute)
				c.commit(1)
			}
			offMs := apart(c.at(1).Now(), c.at(2).Now())
			c.want(offMs <= recordtime.MaxClockErrorMs && c.elections() == elections, "at %d ppm their times are %d ms apart", drift, offMs)
		}
	}
}

func TestKeepersThatRestartAmongWrongClocksLearnRecordTime(t *testing.T) {
	for _, skewMs := range []int64{2 * second, -2 * second, hour} {
		c := running(t, 5)
		c.stop(3)
		c.skew(skewMs, 4, 5)
		for _, id := range []uint64{1, 5, 2, 4, 1} {
			c.start(id)
			c.until("the keeper to serve", func() bool { return c.status(id).Waiting == "" })
			c.want(apart(c.at(id).Now(), c.trueMs()) <= 5, "keeper %d serves a time that is off by %d ms", id, c.at(id).Now()-c.trueMs())
			c.elect(id)
			c.expectTrueStamp(id)
		}
	}
}

func TestAKeeperThatCannotKnowTheTimeNeverServesIt(t *testing.T) {
	c := running(t, 5)
	c.skew(hour, 5)
	c.lose(func(m engine.Message) bool { // keeper 5 reads no clock but the leader's and its own
		if beat, is := m.Body.(*engine.Beat); is && m.To == 5 && m.From != 1 {
			beat.Time.EchoMs = -1
		}
		return false
	})
	c.start(5)
	c.until("keeper 5 to catch up", func() bool { return !c.status(5).Recovering })
	c.want(c.status(5).Lagging && c.status(5).Waiting == pace.LagNoTime, "keeper 5 serves")
}

func TestOneWrongClockAtARestartMovesNothingAfterGrowth(t *testing.T) {
	c := running(t, 1)
	c.changeTo(1, c.join())
	c.commit(1)
	c.skew(hour, 1)
	c.start(1)
	c.at(1).Now() // a Runner asks before anything is applied
	c.run(5 * second)
	c.propose(1, "x")
	c.skew(0, 1)
	c.settle()
	c.expectTrueStamp(1)
}

// ahead returns keepers of which a majority had clocks that were ahead, and have just been put right.
func ahead(t *testing.T, keepers int, ms int64) *cluster {
	c := running(t, keepers)
	for _, skewMs := range []int64{ms, 0} {
		c.skew(skewMs, c.ids[:majorityOf(keepers)]...)
		c.run(4 * second)
		c.commit(1)
	}
	return c
}

// expectPace checks that stamps move nearly as fast as true time while something happens, and no faster.
func (c *cluster) expectPace(via uint64, during func()) {
	c.t.Helper()
	const slackMs = 300
	before := c.commit(via).stamp
	began := c.nowMs
	during()
	moved := c.commit(via).stamp - before
	passed := c.nowMs - began
	c.want(passed-passed/catchUpDivisor-slackMs <= moved && moved <= passed+slackMs, "in %d ms record time moved by %d ms", passed, moved)
}

// expectOneTime checks that every keeper's time is that of a new stamp.
func (c *cluster) expectOneTime() {
	c.t.Helper()
	stamp := c.commit(1).stamp
	for _, id := range c.ids {
		c.want(apart(c.at(id).Now(), stamp) <= recordtime.MaxClockErrorMs, "the time of keeper %d is %d ms from the log's", id, c.at(id).Now()-stamp)
	}
}

// outage stops all keepers but the last for a time, and has the first lead afterwards.
func (c *cluster) outage(ms int64) {
	c.t.Helper()
	most := c.ids[:len(c.ids)-1]
	c.stop(most...)
	c.run(ms)
	c.start(most...)
	c.until("the first keeper to rejoin", func() bool { return !c.status(1).Recovering })
	c.elect(1)
}

func TestRecordTimeRunsOnAfterFastClocksArePutRight(t *testing.T) {
	for _, keepers := range []int{1, 3, 5, 6} {
		c := ahead(t, keepers, 24*hour)
		for _, id := range c.ids {
			c.expectPace(id, func() { c.run(10 * second) })
			c.want(c.status(id).Waiting == "", "keeper %d waits", id)
		}
	}
}

func TestRecordTimeKeepsItsPaceThroughARestartANewLeaderAndAnOutage(t *testing.T) {
	c := ahead(t, 5, 24*hour)
	c.expectPace(1, func() {
		c.start(2)
		c.settle()
	})
	c.expectPace(3, func() { c.elect(2) })
	c.expectPace(3, func() {
		c.partition([]uint64{1, 2}, []uint64{3, 4})
		c.run(20 * second)
		c.partition()
		c.settle()
	})
}

func TestRecordTimeComesBackToTheClocks(t *testing.T) {
	const aheadMs = 12 * second
	c := ahead(t, 3, aheadMs)
	for range catchUpDivisor {
		c.expectPace(2, func() { c.run(aheadMs) })
	}
	for _, id := range c.ids {
		c.expectTrueStamp(id)
	}
}

func TestAKeeperThatStaysUpMeasuresAnOutageForAll(t *testing.T) {
	for _, lengthMs := range []int64{2 * second, 25 * second} {
		for _, aheadMs := range []int64{20 * second, hour} {
			t.Run(fmt.Sprint(lengthMs, " ms while ", aheadMs, " ms ahead"), func(t *testing.T) {
				c := ahead(t, 5, aheadMs)
				c.expectPace(1, func() { c.outage(lengthMs) })
				c.expectOneTime()
				c.expectPace(1, func() { c.elect(5) })
			})
		}
	}
}

func TestANewLeaderWaitsAMomentForAKeeperThatStayedUp(t *testing.T) {
	c := ahead(t, 5, hour)
	c.expectPace(1, func() {
		c.partition([]uint64{5})
		c.outage(25 * second)
		c.propose(1, "at once")
		c.partition()
	})
}

func TestAnOutageIsMeasuredIfClocksArePutBackDuringIt(t *testing.T) {
	c := running(t, 5)
	c.expectPace(1, func() {
		c.stop(1, 2, 3, 4)
		c.run(20 * second)
		c.skew(-hour, c.ids...)
		c.outage(5 * second)
	})
	c.expectOneTime()
}

func TestAKeeperThatWasCutOffThroughAnOutageTakesTheLogsTime(t *testing.T) {
	for _, aheadMs := range []int64{20 * second, hour} {
		for _, hearsLeader := range []bool{true, false} {
			t.Run(fmt.Sprint(aheadMs, " ms ahead, hears the leader: ", hearsLeader), func(t *testing.T) {
				c := ahead(t, 5, aheadMs)
				c.partition([]uint64{5})
				c.outage(25 * second)
				c.expectPace(1, func() {
					c.partition()
					c.lose(func(m engine.Message) bool { return !hearsLeader && is[*engine.Beat](m) && m.From == 1 && m.To == 5 })
					c.run(second)
					c.expectOneTime()
					c.elect(5)
				})
			})
		}
	}
}

func TestAStampThatWasNeverCommittedLeavesNoKeeperAhead(t *testing.T) {
	c := running(t, 3)
	c.lose(from(1).and(func(m engine.Message) bool { return !is[*engine.Beat](m) }))
	c.skew(hour, c.ids...)
	c.run(second)
	c.propose(1, "lost")
	c.partition([]uint64{1})
	c.skew(0, c.ids...)
	c.lose(nil)
	c.run(4 * second)
	c.commit(2)
	c.partition()
	c.run(2 * second)
	c.expectOneTime()
	c.elect(1)
	c.expectTrueStamp(1)
}

func TestTheRecordGoesOnIfOnlyItsLeaderRemembersFastClocks(t *testing.T) {
	c := running(t, 3)
	c.partition([]uint64{3})
	c.run(4 * second)
	c.lose(is[*engine.Offer])
	c.skew(hour, c.ids...)
	c.run(second)
	c.propose(1, "x")
	c.skew(0, c.ids...)
	c.start(2)
	c.expectSurvival()
}

func TestOneKeepersCountOfALongOutageIsNotFollowed(t *testing.T) {
	c := ahead(t, 5, hour)
	before := c.commit(1).stamp
	c.outage(5 * minute)
	moved := c.commit(1).stamp - before
	c.want(moved <= recordtime.StartAllowanceMs, "record time moved by %d ms on one keeper's word", moved)
	c.run(second)
	c.expectOneTime()
	c.expectPace(1, func() { c.elect(5) })
}

// The leader is left with followers that were cut off while the other clocks ran ahead.
func TestMissedWrongClocksStopNoBareMajority(t *testing.T) {
	c := running(t, 5)
	c.partition([]uint64{4, 5})
	for _, skewMs := range []int64{hour, 0} {
		c.skew(skewMs, 1, 2, 3)
		c.run(5 * second)
		c.commit(1)
	}
	c.partition()
	c.stop(2, 3)
	c.keepProposing(20*second, 1, 4, 5)
	c.want(c.has(4, "4 makes 40"), "three sound keepers of five have committed nothing in 20 s")
	c.expectNoAccusation()
	c.start(2)
	c.commit(4)
	c.expectNoAccusation()
}
