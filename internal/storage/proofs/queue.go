package proofs

import "sync"

// queue passes work from any goroutine to one that takes all of it at once.
type queue[T any] struct {
	// ready, unless it is nil, gets a signal when there is something to take.
	ready chan struct{}

	mu    sync.Mutex
	items []T
	bytes int
}

// maxQueuedBytes is above what the windows of all other keepers let them send.
const maxQueuedBytes = 16 * windowBytes

// push returns false, and drops the item, if the queue is full. An item of no size is always taken.
func (q *queue[T]) push(item T, size int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if size > 0 && q.bytes >= maxQueuedBytes {
		return false
	}
	q.items = append(q.items, item)
	q.bytes += size
	select {
	case q.ready <- struct{}{}:
	default:
	}
	return true
}

func (q *queue[T]) take() []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items, q.bytes = nil, 0
	return items
}
