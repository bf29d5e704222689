package client

import (
	"runtime"
	"sync"
	"time"
)

const (
	// lagFactor is how many waits for this process's own cores a call may need on its way out and back.
	lagFactor = 20
	// delayHalfLife is how fast a shortage of cores is forgotten.
	delayHalfLife = 15 * time.Second
)

// ownDelay is how long an answer may lie unread because this process is short of
// cores. No keeper is to blame for that, and a dial to another would only add to it.
type ownDelay struct {
	mu      sync.Mutex
	worst   time.Duration
	worstAt time.Time
}

// measure is for a goroutine that a timer has just started.
func (o *ownDelay) measure(timerDue time.Time) {
	delay := delayShownBy(timerDue)
	o.mu.Lock()
	defer o.mu.Unlock()
	if delay >= o.remembered() {
		o.worst, o.worstAt = delay, time.Now()
	}
}

func (o *ownDelay) delay() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.remembered()
}

func (o *ownDelay) remembered() time.Duration {
	return o.worst >> (time.Since(o.worstAt) / delayHalfLife)
}

// delayShownBy goes by how late a timer has fired, and how long it takes to get a core again.
func delayShownBy(timerDue time.Time) time.Duration {
	runtime.Gosched()
	return min(lagFactor*time.Since(timerDue), attemptLimit)
}
