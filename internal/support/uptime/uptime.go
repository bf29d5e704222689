// Package uptime has a monotonic clock that also counts the time for which the machine is suspended, as Go's does not.
package uptime

import (
	"sync"
	"time"
)

// leastStep is the least change of the date that is looked into.
const leastStep = time.Millisecond

// Clock is safe for concurrent use.
type Clock struct {
	// read returns how far Go's monotonic clock and the date have moved since the start.
	read func() (awake, dated time.Duration)
	// askSlept returns the time for which the machine has been suspended since its boot.
	askSlept func() time.Duration

	mu                         sync.Mutex
	stepped, sleptFirst, slept time.Duration
}

// Start returns a clock that stands at zero.
func Start() *Clock {
	start := time.Now()
	return newClock(slept, func() (awake, dated time.Duration) {
		now := time.Now()
		return now.Sub(start), now.Round(0).Sub(start.Round(0))
	})
}

func newClock(askSlept func() time.Duration, read func() (awake, dated time.Duration)) *Clock {
	first := askSlept()
	return &Clock{read: read, askSlept: askSlept, sleptFirst: first, slept: first}
}

// Elapsed returns the time since the start. It asks the kernel only when the date has jumped, as it does on waking.
func (c *Clock) Elapsed() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	awake, dated := c.read()
	if stepped := dated - awake; (stepped - c.stepped).Abs() >= leastStep {
		c.stepped, c.slept = stepped, max(c.slept, c.askSlept())
	}
	return awake + c.slept - c.sleptFirst
}
