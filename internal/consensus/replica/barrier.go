package replica

import (
	"context"
)

// round is one quorum read, shared by all who asked before it started.
type round struct {
	number uint64
	err    error
	done   chan struct{}
}

func (r *round) finish(err error) {
	r.err = err
	close(r.done)
}

// Barrier is a quorum read: it returns once all that was committed before
// the call is applied here. It fails at once on a keeper that is catching up
// or knows no leader, and within about two seconds without a quorum.
func (r *Runner) Barrier(ctx context.Context) error {
	joined := r.nextRound.Load()
	for joined == nil {
		if joined = (&round{done: make(chan struct{})}); r.nextRound.CompareAndSwap(nil, joined) {
			r.reads.push(joined)
		} else {
			joined = r.nextRound.Load()
		}
	}
	select {
	case <-joined.done:
		return joined.err
	case <-r.finished:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *Runner) startRounds(rounds []*round) error {
	r.with(func(n *Node) {
		for _, next := range rounds {
			r.nextRound.CompareAndSwap(next, nil) // later callers must not join it
			var err error
			if next.number, err = n.Read(); err != nil {
				next.finish(err)
			} else {
				r.rounds = append(r.rounds, next)
			}
		}
	})
	return nil
}

func (r *Runner) finishRounds(out Output) {
	for ; len(r.rounds) > 0; r.rounds = r.rounds[1:] {
		switch first := r.rounds[0]; {
		case first.number <= out.ReadsDone:
			first.finish(nil)
		case first.number <= out.ReadsFailed:
			first.finish(ErrNoQuorum)
		default:
			return
		}
	}
}
