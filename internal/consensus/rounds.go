package consensus

import (
	"context"
	"sync/atomic"
)

// Rounds lets all who ask for a quorum read before it starts share it. The zero value is ready for use.
// Wait is safe for concurrent use. Start and Finish need the lock of the node that reads.
type Rounds struct {
	next    atomic.Pointer[round]
	started []*round
}

type round struct {
	number uint64
	err    error
	done   chan struct{}
}

func (r *round) finish(err error) {
	r.err = err
	close(r.done)
}

// Wait joins the next round, and returns its result. If the round is new, it calls wanted, which must lead to a Start.
func (all *Rounds) Wait(ctx context.Context, stopped <-chan struct{}, wanted func()) error {
	joined := all.next.Load()
	for joined == nil {
		joined = &round{done: make(chan struct{})}
		if all.next.CompareAndSwap(nil, joined) {
			wanted()
		} else {
			joined = all.next.Load()
		}
	}
	select {
	case <-joined.done:
		return joined.err
	case <-stopped:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Start has a node read for the next round, if there is one. Later callers cannot join it.
func (all *Rounds) Start(read func() (number uint64, err error)) {
	next := all.next.Swap(nil)
	if next == nil {
		return
	}
	number, err := read()
	if err != nil {
		next.finish(err)
		return
	}
	next.number, all.started = number, append(all.started, next)
}

// Finish ends the rounds whose numbers the node has reported as done or failed.
func (all *Rounds) Finish(done, failed uint64) {
	for ; len(all.started) > 0; all.started = all.started[1:] {
		switch first := all.started[0]; {
		case first.number <= done:
			first.finish(nil)
		case first.number <= failed:
			first.finish(ErrNoQuorum)
		default:
			return
		}
	}
}
