// Package admit shares a server's memory, connections, cores and log among its clients.
//
// It limits what a client holds at one time, never its rate, because thousands
// of honest hosts may share one address or one connection. A client alone gets
// everything, and a noisy one still leaves room and turns for the rest.
package admit

import (
	"container/list"
	"sync"
)

// Source is where a request comes from.
type Source struct {
	// Address is an IPv4 address or an IPv6 /64.
	Address string
	// Connection tells the connections from one address apart.
	Connection uint64
}

// Budget is an amount that is granted or refused at once. When it runs out,
// the address that holds most gives way to one that holds less, and so does a
// connection within an address. So nobody can keep others out by coming first.
type Budget struct {
	mu             sync.Mutex
	capacity, used int64
	addresses      ranking[string]
}

// Hold is a part of a Budget.
type Hold struct {
	budget *Budget
	from   Source
	evict  func()

	// The budget's lock guards the rest.
	cost     int64
	released bool
	// inConnection is its place among its connection's holds, and inIdle among its address's idle ones.
	inConnection, inIdle *list.Element
}

// NewBudget returns a budget with nothing taken.
func NewBudget(capacity int64) *Budget { return &Budget{capacity: capacity} }

// Take returns a hold that the caller must Release, or nil if there is no room.
// If the hold has to give way, it is released and evict is called, from any
// goroutine and perhaps just after the caller's own Release.
func (b *Budget) Take(from Source, cost int64, evict func()) *Hold {
	h := &Hold{budget: b, from: from, evict: evict}
	if !h.Grow(cost) {
		return nil
	}
	return h
}

// Used returns the share of the budget that is taken, from 0 to 1.
func (b *Budget) Used() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return float64(b.used) / float64(b.capacity)
}

// Grow adds to a hold, and reports whether there was room.
func (h *Hold) Grow(cost int64) bool {
	evicted, grown := h.budget.grow(h, cost)
	for _, other := range evicted {
		other.evict()
	}
	return grown
}

// SetIdle says whether the hold only waits for its client, as an unused
// connection does. An address gives up its idle holds first, oldest first, and
// gives them up even to itself.
func (h *Hold) SetIdle(idle bool) {
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if !h.released {
		b.setIdle(h, idle)
	}
}

// Release gives the hold back. Further calls do nothing.
func (h *Hold) Release() {
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.release(h)
}

func (b *Budget) grow(h *Hold, cost int64) (evicted []*Hold, grown bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if h.released || h.cost+cost > b.capacity {
		return nil, false
	}
	for b.used+cost > b.capacity {
		victim := b.victim(h.from, cost)
		if victim == nil || victim == h {
			return evicted, false
		}
		b.release(victim)
		evicted = append(evicted, victim)
	}
	connection := b.charge(h, cost)
	if h.inConnection == nil {
		h.inConnection = connection.holds.PushBack(h)
	}
	return evicted, true
}

// victim returns the hold that must go so that from may have cost more, or nil.
// One that is not idle goes only if its owner is left with no less than from
// will have. Clients with equal needs thus never undo each other's work.
func (b *Budget) victim(from Source, cost int64) *Hold {
	own, address := b.addresses.find(from.Address), b.addresses.first()
	if own.amount() >= address.amount() {
		address = own
	}
	if oldest := address.holds.Front(); oldest != nil {
		return oldest.Value.(*Hold)
	}
	connection := address.connections.first()
	newest := connection.holds.Back().Value.(*Hold)
	theirs, ours := address.amount(), own.amount()
	if address == own {
		theirs, ours = connection.amount(), own.connections.find(from.Connection).amount()
	}
	if theirs-newest.cost < ours+cost {
		return nil
	}
	return newest
}

func (b *Budget) setIdle(h *Hold, idle bool) {
	address := b.addresses.find(h.from.Address)
	if h.inIdle != nil {
		address.holds.Remove(h.inIdle)
		h.inIdle = nil
	}
	if idle {
		h.inIdle = address.holds.PushBack(h)
	}
	b.addresses.add(h.from.Address, 0)
}

func (b *Budget) release(h *Hold) {
	if h.released {
		return
	}
	h.released = true
	b.setIdle(h, false)
	b.charge(h, -h.cost).holds.Remove(h.inConnection)
}

// charge changes what a hold costs, and returns its connection.
func (b *Budget) charge(h *Hold, change int64) *holder[uint64] {
	h.cost += change
	b.used += change
	return b.addresses.add(h.from.Address, change).connections.add(h.from.Connection, change)
}
