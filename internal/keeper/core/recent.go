package core

import (
	"sync/atomic"

	"kestrelgrid.example/assay/internal/ledger"
)

// recentViews has the ledger after each of the open epoch's latest entries. A View takes about 2 KB.
type recentViews [2048]atomic.Pointer[ledger.View]

func (r *recentViews) slot(index uint64) *atomic.Pointer[ledger.View] {
	return &r[index%uint64(len(r))]
}

// pass notes that one View follows another. Those of a settled epoch go, or they would keep it in memory.
func (r *recentViews) pass(from, to *ledger.View) {
	if from.Number() == to.Number() && !from.Upgrading() {
		r.slot(from.Index()).Store(from)
		return
	}
	for i := range r {
		r[i].Store(nil)
	}
}

// ViewAt returns the ledger after one of the open epoch's latest entries, or nil.
func (c *Core) ViewAt(index uint64) *ledger.View {
	for _, v := range []*ledger.View{c.View(), c.recent.slot(index).Load()} {
		if v != nil && v.Index() == index && !v.Upgrading() {
			return v
		}
	}
	return nil
}
