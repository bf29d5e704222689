package keeper

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// lobby holds validators until the last of a group of claims is opened, and
// then wakes those with the most duties first.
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

// release wakes everybody.
func (l *lobby) release() { l.releaseShare(1, 1) }

// releaseQuorum wakes validators with five sixths of the duties, who give all
// but one claim in 100,000 its verdict. A ballot costs much the same whatever
// its size, and with uneven weights the rest are most of the validators. They
// go on waiting for a release, or until their own time is up.
func (l *lobby) releaseQuorum() { l.releaseShare(5, 6) }

func (l *lobby) releaseShare(parts, of int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	guests := slices.SortedFunc(maps.Keys(l.guests), func(a, b *guest) int { return cmp.Compare(b.duties, a.duties) })
	var all, woken int
	for _, g := range guests {
		all += g.duties
	}
	for _, g := range guests {
		if woken*of > all*parts {
			return
		}
		woken += g.duties
		close(g.woken)
		delete(l.guests, g)
	}
}
