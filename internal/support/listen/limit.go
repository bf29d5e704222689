package listen

import (
	"container/list"
	"sync"
)

// Connections is room for a number of connections, which addresses share fairly.
//
// When it is full, the address with the most loses the one that has been idle
// longest. If it has none idle, it loses its newest, but only to an address that
// will then have no more than it. So equal clients never undo each other's work.
type Connections struct {
	mu             sync.Mutex
	capacity, used int
	addresses      map[string]*address
	// bySize[n-1] lists the addresses with n connections, those with an idle one first. Its last list is never empty.
	bySize []*list.List
}

// address is the connections from one Source.Address.
type address struct {
	name string
	// all and idle list its connections, oldest first.
	all, idle list.List
	// inSize is its place in Connections.bySize.
	inSize *list.Element
	// handshakes holds a token for each of its handshakes that has a turn, or is in line for one.
	handshakes chan struct{}
}

// Limit returns room for the given number of connections, or for fewer if the process may not open that many files.
func Limit(connections int64) *Connections {
	capacity := min(connections, max(openFileLimit()-spareFiles, Few))
	return &Connections{capacity: int(capacity), addresses: map[string]*address{}}
}

// Used returns the share of the room that is taken, from 0 to 1.
func (l *Connections) Used() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return float64(l.used) / float64(l.capacity)
}

// add counts a new connection. It returns one that the caller must close, which may be c itself, or nil.
func (l *Connections) add(c *connection) (evicted *connection) {
	l.mu.Lock()
	defer l.mu.Unlock()
	name := c.source.Address
	if l.used == l.capacity {
		evicted = l.victim(l.addresses[name])
		if evicted == nil {
			return c
		}
		l.removeLocked(evicted)
	}
	if l.addresses[name] == nil {
		l.addresses[name] = &address{name: name, handshakes: make(chan struct{}, handshakeTurns())}
	}
	c.address = l.addresses[name]
	l.change(c.address, func() { c.inAll = c.address.all.PushBack(c) })
	l.used++
	return evicted
}

// victim returns the connection that gives way to one from own, or nil. Own is nil for an address that has none.
func (l *Connections) victim(own *address) *connection {
	if len(l.bySize) == 0 {
		return nil
	}
	largest, ours := l.bySize[len(l.bySize)-1].Front().Value.(*address), 0
	if own != nil {
		ours = own.all.Len()
	}
	if ours == largest.all.Len() {
		largest = own
	}
	switch {
	case largest.idle.Len() > 0:
		return largest.idle.Front().Value.(*connection)
	case largest.all.Len()-1 >= ours+1:
		return largest.all.Back().Value.(*connection)
	}
	return nil
}

// setIdle says whether a connection only waits for its client.
func (l *Connections) setIdle(c *connection, idle bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.inAll == nil {
		return
	}
	l.change(c.address, func() {
		c.leaveIdle()
		if idle {
			c.inIdle = c.address.idle.PushBack(c)
		}
	})
}

// remove stops counting a connection. Further calls do nothing.
func (l *Connections) remove(c *connection) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.removeLocked(c)
}

func (l *Connections) removeLocked(c *connection) {
	if c.inAll == nil {
		return
	}
	l.change(c.address, func() {
		c.leaveIdle()
		c.address.all.Remove(c.inAll)
	})
	c.inAll = nil
	l.used--
}

func (c *connection) leaveIdle() {
	if c.inIdle != nil {
		c.address.idle.Remove(c.inIdle)
		c.inIdle = nil
	}
}

// change runs an edit of an address's connections, and keeps bySize and addresses true.
func (l *Connections) change(a *address, edit func()) {
	if a.all.Len() > 0 {
		l.bySize[a.all.Len()-1].Remove(a.inSize)
	}
	edit()
	size := a.all.Len()
	if size > len(l.bySize) {
		l.bySize = append(l.bySize, list.New())
	}
	switch {
	case size == 0:
		delete(l.addresses, a.name)
	case a.idle.Len() > 0:
		a.inSize = l.bySize[size-1].PushFront(a)
	default:
		a.inSize = l.bySize[size-1].PushBack(a)
	}
	if last := len(l.bySize) - 1; l.bySize[last].Len() == 0 {
		l.bySize = l.bySize[:last]
	}
}
