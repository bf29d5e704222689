package admit

import "sync"

// Quota bounds how many things each key has under way. The zero value is ready to use.
type Quota[K comparable] struct {
	mu   sync.Mutex
	held map[K]int64
}

// Take reports whether key holds fewer than limit. If so, it must Return.
func (q *Quota[K]) Take(key K, limit int64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.held[key] >= limit {
		return false
	}
	if q.held == nil {
		q.held = map[K]int64{}
	}
	q.held[key]++
	return true
}

// Return gives back what Take granted.
func (q *Quota[K]) Return(key K) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.held[key]--
	if q.held[key] == 0 {
		delete(q.held, key)
	}
}
