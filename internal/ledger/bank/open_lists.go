package bank

import (
	"slices"
	"sync"
)

// mostOpenLists is how many lists outlast any number of orders. Each may keep a copy of every account.
const mostOpenLists = 2

// openLists has the entries of the unfinished lists of which a page was read last, the latest last. It is no part of the record.
type openLists struct {
	mu sync.Mutex
	at []uint64
}

func (o *openLists) entries() []uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.at)
}

// NoteListed says that a page of a long list has been read at the View's entry, and whether more will be.
func (v *View) NoteListed(more bool) {
	o := &v.openLists
	o.mu.Lock()
	defer o.mu.Unlock()
	o.at = slices.DeleteFunc(o.at, func(index uint64) bool { return index == v.Index })
	if more {
		o.at = append(o.at, v.Index)
	}
	o.at = o.at[max(len(o.at)-mostOpenLists, 0):]
}

// listable is the entries at which accounts can be listed: all from one on, and those of open lists. It is replaced, never changed.
type listable struct {
	from  uint64
	older []uint64
}

func (l *listable) lacks(index uint64) bool {
	return l != nil && index < l.from && !slices.Contains(l.older, index)
}

// needed returns those of an account's earlier states that a list may show.
func (l *listable) needed(past []earlier) (kept []earlier) {
	for i, state := range past {
		isFirstAfter := func(index uint64) bool { return state.index > index && (i == 0 || past[i-1].index <= index) }
		if state.index > l.from || slices.ContainsFunc(l.older, isFirstAfter) {
			kept = append(kept, state)
		}
	}
	return kept
}
