// Package wake lets goroutines wait for a change, for work, or for some time to pass.
package wake

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Signal wakes all who wait for one kind of change. The zero value is ready for use.
type Signal struct{ next atomic.Pointer[chan struct{}] }

// Wait returns a channel that the next Fire closes. To miss no change, call it before looking at the state.
func (s *Signal) Wait() <-chan struct{} {
	for {
		if next := s.next.Load(); next != nil {
			return *next
		}
		s.next.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// Fire wakes all who wait.
func (s *Signal) Fire() {
	next := s.next.Swap(nil)
	if next != nil {
		close(*next)
	}
}

// Nudge wakes the one goroutine that has work to do. Make it with room for one.
type Nudge chan struct{}

// Send never blocks.
func (n Nudge) Send() {
	select {
	case n <- struct{}{}:
	default:
	}
}

// Sleep waits until d has passed or early is ready, and reports whether ctx is still live. Early may be nil.
func Sleep(ctx context.Context, d time.Duration, early <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-early:
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// phase differs between processes, so that their loops do not all wake together.
var phase = rand.N(time.Hour)

// UntilTick returns the time until the next multiple of a period, on a scale that the whole process shares.
// Loops whose periods divide each other then wake together, and waking an idle process costs far more than a look at some state.
func UntilTick(period time.Duration) time.Duration {
	return period - (time.Duration(time.Now().UnixNano())+phase)%period
}

// Tick is Sleep until the next multiple of a period.
func Tick(ctx context.Context, period time.Duration, early <-chan struct{}) bool {
	return Sleep(ctx, UntilTick(period), early)
}
