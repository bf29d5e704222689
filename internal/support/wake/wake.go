// Package wake lets goroutines wait for a change, for work, or for some time to pass.
package wake

import (
	"context"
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
