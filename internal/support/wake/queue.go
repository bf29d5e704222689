package wake

import (
	"context"
	"sync"
)

// Queue hands work to one goroutine in batches, and never blocks the sender.
// Its users must bound it.
type Queue[T any] struct {
	mu    sync.Mutex
	items []T
	wake  Nudge
}

// NewQueue returns an empty Queue.
func NewQueue[T any]() *Queue[T] {
	return &Queue[T]{wake: make(Nudge, 1)}
}

// Push adds items.
func (q *Queue[T]) Push(items ...T) {
	if len(items) == 0 {
		return
	}
	q.mu.Lock()
	q.items = append(q.items, items...)
	q.mu.Unlock()
	q.wake.Send()
}

// Serve passes all that is waiting to handle, until either fails or ctx ends.
func (q *Queue[T]) Serve(ctx context.Context, handle func([]T) error) error {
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
