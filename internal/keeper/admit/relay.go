package admit

import (
	"context"
	"time"
)

// relayTurn is how long one caller goes on running the reads of others.
const relayTurn = 2 * time.Millisecond

// Relay shares a read lock among thousands of callers without holding up its writer.
//
// Whoever waits on a lock holds up the writer until the scheduler has given it
// a core, so only a few may wait there. But if those few read only for
// themselves, reads go at a few for each write. So the caller that holds the
// lock also runs the reads of those behind it, in order of arrival.
type Relay[T any] struct {
	locked  func(func(T))
	runners chan struct{}
	reads   chan *relayed[T]
}

type relayed[T any] struct {
	read func(T)
	// done yields what the read panicked with, or nil.
	done chan any
}

// NewRelay returns a relay with at most the given number of calls of locked at one time.
func NewRelay[T any](runners int, locked func(func(T))) *Relay[T] {
	return &Relay[T]{locked: locked, runners: make(chan struct{}, runners), reads: make(chan *relayed[T])}
}

// Read returns once read has run under the lock, perhaps on another goroutine.
// If ctx ends first, read never runs: a client that gives up sends its call again.
func (r *Relay[T]) Read(ctx context.Context, read func(T)) error {
	own := &relayed[T]{read: read, done: make(chan any, 1)}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case r.reads <- own:
	case r.runners <- struct{}{}:
		r.locked(func(state T) { r.runFrom(own, state) })
		<-r.runners
	}
	if cause := <-own.done; cause != nil {
		panic(cause)
	}
	return nil
}

func (r *Relay[T]) runFrom(next *relayed[T], state T) {
	for start := time.Now(); ; {
		if next.run(state); time.Since(start) > relayTurn {
			return
		}
		select {
		case next = <-r.reads:
		default:
			return
		}
	}
}

func (r *relayed[T]) run(state T) {
	defer func() { r.done <- recover() }()
	r.read(state)
}
