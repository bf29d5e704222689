// Package admit shares a keeper's memory, cores and log among its clients.
//
// It limits what a client holds at one time, never its rate, because thousands
// of honest hosts may share one address or one connection. A client alone gets
// nearly everything, and a noisy one still leaves room and turns for the rest.
package admit

import "sync"

// Source is where a request comes from.
type Source struct {
	// Address is an IPv4 address or an IPv6 /64.
	Address string
	// Connection tells the connections from one address apart.
	Connection uint64
}

// addressFactor is how many times the free room one address may hold.
const addressFactor = 8

// Budget is an amount that is granted or refused at once. A connection may
// hold as much as is left free, so at most half, and an address eight times
// that. Each further greedy client gets less, and some room always remains
// for a client that holds little.
type Budget struct {
	mu           sync.Mutex
	capacity     int64
	free         int64
	byAddress    map[string]int64
	byConnection map[Source]int64
}

// NewBudget returns a budget with nothing taken.
func NewBudget(capacity int64) *Budget {
	return &Budget{capacity: capacity, free: capacity, byAddress: map[string]int64{}, byConnection: map[Source]int64{}}
}

// Take reports whether the source may have cost more. If so, it must Return it.
func (b *Budget) Take(from Source, cost int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	left := b.free - cost
	if b.byConnection[from]+cost > left || b.byAddress[from.Address]+cost > addressFactor*left {
		return false
	}
	b.add(from, cost)
	return true
}

// Return gives back what Take granted.
func (b *Budget) Return(from Source, cost int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(from, -cost)
}

// Used returns the share of the budget that is taken, from 0 to 1.
func (b *Budget) Used() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return float64(b.capacity-b.free) / float64(b.capacity)
}

func (b *Budget) add(from Source, cost int64) {
	b.free -= cost
	adjust(b.byAddress, from.Address, cost)
	adjust(b.byConnection, from, cost)
}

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
	adjust(q.held, key, -1)
}

func adjust[K comparable](held map[K]int64, key K, change int64) {
	if now := held[key] + change; now == 0 {
		delete(held, key)
	} else {
		held[key] = now
	}
}
