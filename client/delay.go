package client

import (
	"context"
	"os"
	"runtime"
	"sync"
	"time"
)

const (
	// lagFactor is how many waits for this process's own cores a call may need on its way out and back.
	lagFactor       = 20
	longestOwnDelay = 16 * time.Second
	// lullFactor is how far the estimate may stay above the latest measurement.
	lullFactor = 8
)

// ownDelay is how long an answer may lie unread because this process is short of
// cores. No keeper is to blame for that, and a dial to another would only add to it.
type ownDelay struct {
	mu       sync.Mutex
	estimate time.Duration
}

// measure is for a goroutine that a timer has just started. A shortage that
// goes on is remembered between its worst moments, and one timer on time ends it.
func (o *ownDelay) measure(timerDue time.Time) {
	delay := delayShownBy(timerDue)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.estimate = max(delay, min(o.estimate/2, lullFactor*delay))
}

func (o *ownDelay) delay() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.estimate
}

// patientTimeout is context.WithTimeout, but waits up to three times as long if this process is short of cores.
func patientTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	due := time.Now().Add(limit)
	timer := time.AfterFunc(limit, func() {
		time.Sleep(min(delayShownBy(due), 2*limit))
		cancel(os.ErrDeadlineExceeded)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// delayShownBy goes by how late a timer has fired, and how long it takes to get a core again.
func delayShownBy(timerDue time.Time) time.Duration {
	runtime.Gosched()
	return min(lagFactor*time.Since(timerDue), longestOwnDelay)
}
