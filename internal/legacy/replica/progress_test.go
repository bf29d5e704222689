package replica

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/support/testmode"
)

const (
	// loadStep is the time between two proposals of a steady load.
	loadStep = 100 * time.Millisecond
	// heavy is the entry that stands for a large seal or settlement.
	heavy = "heavy"
)

func forever(consensus.Entry) int64 { return math.MaxInt64 }

// lagging returns the running keepers that say that they lag.
func (c *cluster) lagging() []uint64 {
	return slices.DeleteFunc(slices.Clone(c.ids), func(id uint64) bool {
		return c.keepers[id].Node == nil || !c.keepers[id].Status().Lagging
	})
}

// load proposes steadily through the last keeper, while each one that is starved runs for 30 ms in each
// 1.8 s. It returns when each keeper first lagged.
func (c *cluster) load(d time.Duration, starved ...uint64) (first map[uint64]time.Duration) {
	const slice, period = 30 * time.Millisecond, 1800 * time.Millisecond
	first = map[uint64]time.Duration{}
	for at := time.Duration(0); at < d; at += time.Millisecond {
		if at%loadStep == 0 {
			_ = c.keepers[c.ids[len(c.ids)-1]].Propose([]byte("load"))
			for _, id := range c.lagging() {
				if first[id] == 0 {
					first[id] = at
				}
			}
		}
		for _, id := range starved {
			// A ticker keeps one tick for a process that was stopped.
			k := c.keepers[id]
			k.paused, k.phaseMs = at%period < period-slice, (c.nowMs+1)%consensus.TickInterval.Milliseconds()
			if at%period != period-slice {
				k.phaseMs = (k.phaseMs + 1) % consensus.TickInterval.Milliseconds()
			}
		}
		c.run(time.Millisecond)
	}
	return first
}

func TestAStuckKeeperSaysSoBeforeItBlamesTheLeader(t *testing.T) {
	c := naming(t, 5)
	c.keepers[2].applyMs = forever
	c.load(5 * time.Second)
	c.divert = censor(2)
	c.insist(6*time.Second, small, 2)
	if s := c.keepers[2].Status(); s.Waiting != lagStuck || c.keepers[2].complaint() == "" {
		t.Errorf("it says %q, and its complaint is %q", s.Waiting, c.keepers[2].complaint())
	}
}

func TestAKeeperStopsLaggingOnceItHasCaughtUp(t *testing.T) {
	c := running(t, 3)
	c.keepers[2].applyMs = forever
	c.load(5 * time.Second)
	// At this pace it needs 5 s to make up for the 5 s that it lost.
	c.keepers[2].applyMs = func(consensus.Entry) int64 { return loadStep.Milliseconds() / 2 }
	if c.load(3 * time.Second); !slices.Equal(c.lagging(), []uint64{2}) {
		t.Errorf("keepers %v lag while keeper 2 catches up", c.lagging())
	}
	if c.load(5 * time.Second); len(c.lagging()) > 0 {
		t.Errorf("keepers %v still lag", c.lagging())
	}
}

func TestAKeeperThatLagsOrRecoversIsLiveButNotWorking(t *testing.T) {
	c := running(t, 5)
	c.keepers[2].applyMs = forever
	c.start(3)
	c.keepers[3].stalled = true
	c.load(5 * time.Second)
	for _, id := range []uint64{1, 2, 4} {
		if s := c.keepers[id].Status(); len(s.Live) != 5 || !slices.Equal(s.Working, []uint64{1, 4, 5}) {
			t.Errorf("keeper %d has %v live and %v working", id, s.Live, s.Working)
		}
	}
}

// takes returns an applyMs under which only the heavy entry takes time.
func takes(d time.Duration) func(consensus.Entry) int64 {
	return func(e consensus.Entry) int64 {
		if string(e.Data) == heavy {
			return d.Milliseconds()
		}
		return 0
	}
}

func TestNoKeeperLagsWhenAllAreStarvedOrOnePausesOnce(t *testing.T) {
	testmode.Full(t)
	c := running(t, 5)
	c.keepers[2].paused = true
	c.load(20 * time.Second)
	c.keepers[2].paused = false
	if first := c.load(5 * time.Second); len(first) > 0 {
		t.Errorf("after one pause, these lagged: %v", first)
	}
	if first := c.load(time.Minute, c.ids...); len(first) > 0 {
		t.Errorf("when all were starved, these lagged: %v", first)
	}
}

func TestStuckKeepersLagEvenIfTheyAreMostOrAll(t *testing.T) {
	c := running(t, 3)
	c.keepers[1].applyMs, c.keepers[2].applyMs = forever, forever
	if c.load(15 * time.Second); !slices.Equal(c.lagging(), []uint64{1, 2}) || !c.leads(3) {
		t.Errorf("keepers %v lag, and keeper %d leads", c.lagging(), c.keepers[3].Leader())
	}

	lone := running(t, 1)
	lone.keepers[1].applyMs = forever
	lone.load(time.Duration(hungTicks)*consensus.TickInterval + time.Second)
	if s := lone.keepers[1].Status(); !s.Lagging || !strings.Contains(s.Waiting, "a minute") {
		t.Errorf("a lone keeper has %+v", s)
	}
}

func TestALaggingKeeperStandsIfOnlyItsLogCanWin(t *testing.T) {
	c := running(t, 3)
	c.keepers[2].applyMs = forever
	c.load(5 * time.Second)
	c.partition([]uint64{3})
	c.propose(1, "x")
	c.stop(1)
	c.partition()
	if c.commit(3); !c.keepers[3].journal.has("x") {
		t.Error("keeper 3 lacks what was committed without it")
	}
	c.until("keeper 3 to lead", func() bool { return c.leads(3) })
}

func TestStatusSaysHowFarTheDiskReaches(t *testing.T) {
	c := running(t, 3)
	reaching := func(e consensus.Entry) consensus.DiskEnd {
		return consensus.DiskEnd{Index: e.Index, Term: c.keepers[1].Status().Term, Stamp: e.Stamp}
	}
	old := reaching(c.commit(3))
	c.backUp(3)
	latest := reaching(c.commit(3))
	c.stop(1)
	c.partition([]uint64{2}, []uint64{3})
	expect := func(id uint64, want consensus.DiskEnd) {
		t.Helper()
		if got := c.keepers[id].Status().Disk; got != want {
			t.Errorf("keeper %d's disk reaches %+v, want %+v", id, got, want)
		}
	}
	expect(3, latest)
	c.start(2)
	expect(2, latest)
	c.rollBack(3)
	expect(3, old)
	c.wipe(3)
	expect(3, consensus.DiskEnd{})
}
