package comet

import (
	"bytes"
	"context"
	"crypto/rand"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
)

// barriers makes quorum reads. CometBFT has none, so each round of them is a
// transaction: it is ordered after all that was decided before it was made.
type barriers struct {
	mu sync.Mutex
	// next gathers callers while current is on its way.
	next, current *round
	wanted        chan struct{}
}

type round struct {
	tx           tx
	landed, done chan struct{}
	err          error
}

// Barrier returns once all that was decided before the call is applied here.
func (l *Log) Barrier(ctx context.Context) error {
	if l.Status().Leader == 0 {
		return consensus.ErrNoQuorum
	}
	r := l.barriers.join()
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *barriers) join() *round {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = &round{landed: make(chan struct{}), done: make(chan struct{})}
		b.wanted <- struct{}{}
	}
	return b.next
}

func (b *barriers) start(t tx) *round {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.current, b.next = b.next, nil
	b.current.tx = t
	return b.current
}

func (b *barriers) land(t tx) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.current != nil && bytes.Equal(b.current.tx, t) {
		close(b.current.landed)
		b.current = nil
	}
}

func (l *Log) runBarriers(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-l.barriers.wanted:
		}
		r := l.barriers.start(newTx(l.config.Signer, formatBarrier, l.config.ID, []byte(rand.Text())))
		if r.err = l.submit(r.tx); r.err == nil {
			select {
			case <-r.landed:
			case <-ctx.Done():
				r.err = consensus.ErrStopped
			case <-time.After(stallAfter):
				r.err = consensus.ErrNoQuorum
			}
		}
		close(r.done)
	}
}
