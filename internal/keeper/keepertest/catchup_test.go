package keepertest

import (
	"testing"
	"testing/synctest"
	"time"
)

// waitingKeeper has kept up once the clock has passed dueMs. Its record time is what recordMs makes of the clock's.
type waitingKeeper struct {
	clock    *Clock
	dueMs    int64
	recordMs func(wallMs int64) int64
}

func (k waitingKeeper) KeptUpWith(int64) bool { return k.clock.Load() > k.dueMs }
func (k waitingKeeper) AwaitedTime() int64    { return k.recordMs(k.clock.Load()) }

func TestTheClockFollowsRecordTimeAfterAPauseAndHidesNoStall(t *testing.T) {
	const looks, gap, never = 100, 500 * time.Millisecond, 1 << 40
	for name, c := range map[string]struct {
		dueMs    int64
		recordMs func(wallMs int64) int64
		keptUp   bool
		mostMs   int64
	}{
		"record time stands ahead":  {3000, func(wallMs int64) int64 { return max(wallMs, 3000) }, true, 3001},
		"a keeper is only slow":     {never, func(wallMs int64) int64 { return wallMs }, false, looks},
		"a stall, and always ahead": {never, func(wallMs int64) int64 { return wallMs + 1000 }, false, mostForwardMs + looks},
	} {
		synctest.Test(t, func(t *testing.T) {
			var clock Clock
			keepers, keptUp := []waitingKeeper{{&clock, c.dueMs, c.recordMs}}, false
			for range looks {
				keptUp = CatchUp(&clock, keepers)
				time.Sleep(gap)
			}
			if keptUp != c.keptUp || clock.Load() > c.mostMs {
				t.Errorf("%s: kept up is %v, with the clock at %d ms", name, keptUp, clock.Load())
			}
		})
	}
}
