package explorer

import (
	"cmp"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/support/panics"
)

// rounds lets many callers share one read, and yet gives none of them an answer
// older than its call. A cache or a single flight would: this only lets a caller
// join a read that has not begun. Reads of a key begin at least a gap apart.
type rounds[V any] struct {
	// gap is roundGap unless set.
	gap time.Duration

	mu sync.Mutex
	// next has each key that is being read, with nil if nobody waits for another round.
	next map[string]*round[V]
}

type round[V any] struct {
	done  chan struct{}
	value V
	err   error
}

// join returns the value of the key's next round. Every read of a key must do the same.
// It fails only if the read panics.
func (r *rounds[V]) join(key string, read func() V) (V, error) {
	r.mu.Lock()
	joined, running := r.next[key]
	if joined == nil {
		if r.next == nil {
			r.next = map[string]*round[V]{}
		}
		joined = &round[V]{done: make(chan struct{})}
		r.next[key] = joined
	}
	r.mu.Unlock()
	if !running {
		go r.run(key, read)
	}
	<-joined.done
	return joined.value, joined.err
}

func (r *rounds[V]) run(key string, read func() V) {
	for due := r.take(key); due != nil; due = r.take(key) {
		gap := time.After(cmp.Or(r.gap, roundGap))
		due.value, due.err = panics.CatchValue(func() (V, error) { return read(), nil })
		close(due.done)
		<-gap
	}
}

// take closes the next round to newcomers, or forgets the key if there is none.
func (r *rounds[V]) take(key string) *round[V] {
	r.mu.Lock()
	defer r.mu.Unlock()
	due := r.next[key]
	r.next[key] = nil
	if due == nil {
		delete(r.next, key)
	}
	return due
}
