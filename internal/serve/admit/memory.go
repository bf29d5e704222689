package admit

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// Pool is a part of a Memory. No pool can take another's room.
type Pool int

const (
	// FirstCalls gives every connection a little room, so that a host can call before it is known.
	FirstCalls Pool = iota
	// KnownHosts has room for each known key, which the key's latest connection may use.
	KnownHosts
	// Shared takes all other calls.
	Shared
	// Refusals holds the calls that found no room, until their refusal has been sent.
	Refusals
	pools
)

// PoolNames are the pools' names, in order.
var PoolNames = [pools]string{"first calls", "known hosts", "shared", "refusals"}

// docs/limits.md states these values.
const (
	// firstRoom is a connection's room in FirstCalls, and keyRoom a key's in KnownHosts.
	firstRoom = 256 << 10
	keyRoom   = 1 << 20
	// StallTime is how long a hold may wait for its client before it counts as stalled.
	StallTime = 5 * time.Second
	// Stalled holds are evicted from a pool that is fuller than this. One address fills at most 38%.
	evictAbove = 0.5
)

// poolSizes gives each pool's part of the capacity. Two also have a most,
// since more strangers' calls would only give the collector more to scan.
var poolSizes = [pools]struct {
	part float64
	most int64
}{
	FirstCalls: {part: 8.0 / 32},
	KnownHosts: {part: 15.0 / 32},
	Shared:     {part: 8.0 / 32, most: 768 << 20},
	Refusals:   {part: 1.0 / 32, most: 128 << 20},
}

// Memory is the room for all calls. It is granted or refused at once, and what is
// granted is taken away only from a client that has stalled.
//
// Outside KnownHosts, an address may grow only while its share of a pool is at most the square of the
// share that is free. So n greedy addresses leave about 1/n to the rest even if they come first and
// never leave, and nobody need be evicted for fairness. In Shared, what a connection holds counts
// twice against its own growth, so that it leaves room for the other connections of its address.
type Memory struct {
	cores float64
	// strangers is charged for the work of all addresses, of which there are addressCount.
	strangers    *throttle
	addressCount atomic.Int64
	// strangersWork is all that it has been charged, in nanoseconds.
	strangersWork atomic.Int64
	idle          idleCores

	mu         sync.Mutex
	size, used [pools]int64
	holds      list.List
	addresses  map[string]*address
	// byKey has the shares of known keys, and connectedKeys counts those with an open connection.
	byKey         map[Key]*share
	connectedKeys int
	// byRelay has the shares of relays.
	byRelay map[Key]*share
}

// Hold is one call's part of a Memory.
type Hold struct {
	client *Client
	// forStrangers is set on a relay's call that carries strangers' questions.
	forStrangers bool
	ClientWait

	// The memory's lock guards the rest.
	held [pools]int64
	// drawn says whose shares its part of KnownHosts is from.
	drawn []draw
	place *list.Element
}

// NewMemory returns a memory with nothing taken.
func NewMemory(capacity int64) *Memory {
	m := &Memory{
		cores: coresOfOneAddress(), strangers: new(throttle), idle: idleCores{exist: hasIdleCore},
		addresses: map[string]*address{}, byKey: map[Key]*share{}, byRelay: map[Key]*share{},
	}
	m.Resize(capacity)
	return m
}

// Resize changes the capacity. What is held already stays.
func (m *Memory) Resize(capacity int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for pool, size := range poolSizes {
		m.size[pool] = int64(size.part * float64(capacity))
		if size.most > 0 {
			m.size[pool] = min(m.size[pool], size.most)
		}
	}
}

// Used returns the bytes that are held.
func (m *Memory) Used() (bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, used := range m.used {
		bytes += used
	}
	return bytes
}

// Fullness returns the share of a pool that is held.
func (m *Memory) Fullness(pool Pool) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.fullness(pool)
}

func (m *Memory) fullness(pool Pool) float64 { return float64(m.used[pool]) / float64(m.size[pool]) }

// NewHold returns a hold of nothing, which the caller must Release.
func (c *Client) NewHold() *Hold { return &Hold{client: c} }

// Grow adds to a hold, and reports whether there was room.
func (h *Hold) Grow(bytes int64) bool {
	m := h.client.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	return h.take(FirstCalls, bytes) || h.take(KnownHosts, bytes) || h.take(Shared, bytes)
}

// GrowToRefuse adds the room for a refusal, and reports whether there was any.
func (h *Hold) GrowToRefuse(bytes int64) bool {
	m := h.client.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	return h.take(Refusals, bytes)
}

func (h *Hold) take(pool Pool, bytes int64) bool {
	c, m := h.client, h.client.memory
	free := m.size[pool] - m.used[pool]
	charged := c.address.held[pool]
	if pool == Shared {
		charged += c.held[pool] - c.address.excessOver(h, bytes)
	}
	switch {
	case bytes > free,
		pool != KnownHosts && float64(charged) > float64(free)*(1-m.fullness(pool)),
		pool == FirstCalls && c.held[pool]+bytes > firstRoom,
		pool == KnownHosts && c.held[pool]+bytes > c.known.Load()*keyRoom,
		pool == KnownHosts && h.forStrangers && !c.hasSpareRoom(bytes):
		return false
	}
	if pool == KnownHosts && !h.draw(bytes) {
		return false
	}
	if h.place == nil {
		h.place = m.holds.PushBack(h)
		c.address.users++
	}
	h.add(pool, bytes)
	if largest := c.address.largest; h.held[Shared] > 0 && (largest == nil || h.held[Shared] > largest.held[Shared]) {
		c.address.largest = h
	}
	return true
}

// excessOver returns by how much another connection's largest call in Shared exceeds some bytes that a hold wants.
// An address's last call may take it past its share. If the largest counts as the last, it shuts out no smaller one by coming first.
func (a *address) excessOver(h *Hold, bytes int64) int64 {
	if a.largest == nil || a.largest.client == h.client {
		return 0
	}
	return max(a.largest.held[Shared]-bytes, 0)
}

func (h *Hold) add(pool Pool, bytes int64) {
	c := h.client
	h.held[pool] += bytes
	c.held[pool] += bytes
	c.address.held[pool] += bytes
	c.memory.used[pool] += bytes
}

// Release gives back all that is held.
func (h *Hold) Release() {
	m := h.client.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	if h.place == nil {
		return
	}
	for pool := range pools {
		h.add(pool, -h.held[pool])
	}
	h.returnDrawn()
	if h.client.address.largest == h {
		h.client.address.largest = nil
	}
	m.holds.Remove(h.place)
	h.place = nil
	m.leave(h.client.address)
}

// EvictStalled hangs up on the clients that have stalled in a pool that is short of room.
// Their holds count until their calls have really ended.
func (m *Memory) EvictStalled() {
	for client := range m.stalled() {
		client.hangUp()
	}
}

func (m *Memory) stalled() map[*Client]bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	stalled := map[*Client]bool{}
	for pool := range pools {
		if m.fullness(pool) <= evictAbove {
			continue
		}
		for place := m.holds.Front(); place != nil; place = place.Next() {
			h := place.Value.(*Hold)
			if h.held[pool] > 0 && h.Stalled() {
				stalled[h.client] = true
			}
		}
	}
	return stalled
}
