package replica

import (
	"context"
	"sync"
)

// queue hands work to one goroutine in batches, and never blocks the sender.
// Its users bound it: Raft limits what is in flight, and Propose its bytes.
type queue[T any] struct {
	mu    sync.Mutex
	items []T
	wake  chan struct{}
}

func newQueue[T any]() *queue[T] {
	return &queue[T]{wake: make(chan struct{}, 1)}
}

func (q *queue[T]) push(items ...T) {
	if len(items) == 0 {
		return
	}
	q.mu.Lock()
	q.items = append(q.items, items...)
	q.mu.Unlock()
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// serve passes all that is waiting to handle, until either fails or ctx ends.
func (q *queue[T]) serve(ctx context.Context, handle func([]T) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.wake:
		}
		q.mu.Lock()
		items := q.items
		q.items = nil
		q.mu.Unlock()
		if len(items) > 0 {
			if err := handle(items); err != nil {
				return err
			}
		}
	}
}
