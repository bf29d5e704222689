package relay

import (
	"context"
	"sync/atomic"
	"time"
)

// signal wakes all who wait for one kind of change. Its zero value is ready.
type signal struct{ next atomic.Pointer[chan struct{}] }

// wait returns a channel that the next fire closes.
func (s *signal) wait() <-chan struct{} {
	for {
		if next := s.next.Load(); next != nil {
			return *next
		}
		s.next.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

func (s *signal) fire() {
	if next := s.next.Swap(nil); next != nil {
		close(*next)
	}
}

// await returns the relay's state once it is the wanted one, or the wait is over. It looks again after
// each change, but at most once in a gap. It fails once the relay cannot serve.
func (r *Relay) await(ctx context.Context, change *signal, wait, gap time.Duration, wanted func(*state) bool) (*state, error) {
	var timeout <-chan time.Time
	for {
		changed, now := change.wait(), r.state.Load()
		if now.trouble != "" {
			return nil, unavailable(now.trouble)
		}
		if wait <= 0 || wanted(now) {
			return now, nil
		}
		if timeout == nil {
			timeout = time.After(wait)
		}
		lookedAt := time.Now()
		select {
		case <-changed:
			time.Sleep(gap - time.Since(lookedAt))
		case <-timeout:
			wait = 0
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
