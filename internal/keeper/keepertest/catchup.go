package keepertest

import (
	"sync/atomic"
	"time"
)

const (
	// readingErrorMs is how far a keeper's record time may be from the clock.
	readingErrorMs = 100
	// forwardGap is how long keepers get to catch up before the clock is put forward, and again after that.
	forwardGap = time.Second
	// mostForwardMs covers the 5 s by which record time can stand ahead of the clocks. It hides no longer stall.
	mostForwardMs = 7000
)

// Clock is the keepers' wall clock, in Unix milliseconds, which a test moves by hand.
type Clock struct {
	atomic.Int64
	// forwardAt is when the clock may next be put forward, and forwardedMs how far it has been. Both are zero while the keepers keep up.
	forwardAt   time.Time
	forwardedMs int64
}

// Clocked is a keeper that goes by a Clock.
type Clocked interface {
	KeptUpWith(stamp int64) bool
	AwaitedTime() int64
}

// CatchUp reports whether some keepers have done all that is due by their clock.
// If not it adds a millisecond, since after an outage they have no service to report until time passes.
//
// A keeper takes the others' clocks to have run on since it last heard them. So if the machine pauses, record time gets seconds
// ahead of this clock, and the keepers wait for the clock. So they do if one has a gap to report at a deadline.
// It is then put forward, but only to the time that they wait for.
func CatchUp[K Clocked](c *Clock, keepers []K) bool {
	keptUp, awaitedMs := true, int64(0)
	for _, k := range keepers {
		keptUp = keptUp && k.KeptUpWith(c.Load()-readingErrorMs)
		awaitedMs = max(awaitedMs, k.AwaitedTime())
	}
	if keptUp {
		c.forwardAt, c.forwardedMs = time.Time{}, 0
		return true
	}
	c.forwardTo(awaitedMs)
	c.Add(1)
	return false
}

func (c *Clock) forwardTo(awaitedMs int64) {
	now, aheadMs := time.Now(), awaitedMs-c.Load()
	if c.forwardAt.IsZero() {
		c.forwardAt = now.Add(forwardGap)
	}
	if now.Before(c.forwardAt) || aheadMs <= 0 || c.forwardedMs+aheadMs > mostForwardMs {
		return
	}
	c.Add(aheadMs)
	c.forwardedMs += aheadMs
	c.forwardAt = now.Add(forwardGap)
}
