package keeper

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// lobby holds validators until the last of a group of claims is opened, and
// then wakes those with the most duties first. A ballot costs much the same
// whatever its size, and with uneven weights a few validators make most quorums.
type lobby struct {
	mu     sync.Mutex
	guests map[*guest]struct{}
}

type guest struct {
	duties int
	woken  chan struct{}
}

// join returns a channel that the next release closes. The caller must leave.
func (l *lobby) join(duties int) (woken <-chan struct{}, leave func()) {
	g := &guest{duties: duties, woken: make(chan struct{})}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.guests == nil {
		l.guests = map[*guest]struct{}{}
	}
	l.guests[g] = struct{}{}
	return g.woken, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.guests, g)
	}
}

func (l *lobby) release() {
	l.mu.Lock()
	guests := l.guests
	l.guests = nil
	l.mu.Unlock()
	for _, g := range slices.SortedFunc(maps.Keys(guests), func(a, b *guest) int { return cmp.Compare(b.duties, a.duties) }) {
		close(g.woken)
	}
}
