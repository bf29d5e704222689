package bank

import (
	"kestrelgrid.example/assay/internal/support/undo"
	"kestrelgrid.example/assay/protocol"
)

// undoneChanges is how many of the latest changes to accounts a reader can leave out. Each keeps about 350 bytes.
const undoneChanges = 1 << 16

// At returns the State as it leaves out the entries after one, and whether it can. Too much may have changed since.
func (s *State) At(index uint64) (_ State, exact bool) {
	then := *s
	then.past = s.changes.After(index)
	return then, then.past != nil
}

// Undone returns how many later changes an exact State has had to look through.
func (s *State) Undone() int { return s.past.Undone() }

// EndEntry gives the changes so far to an entry.
func (s *State) EndEntry(index uint64) {
	s.ended, s.ordersListed = index, len(s.orders.all())
	s.changes.End(index)
}

// HoldingOf returns an account's holding, without later entries if the State is exact. It must not be changed.
func (s *State) HoldingOf(a *Account) *Holding { return undo.Load(s.past, &a.holding) }

// findThen is Find, but for an exact State it misses accounts and names of later entries.
func (v *View) findThen(host string) *Account {
	a := v.Find(host)
	_, isKey := protocol.ParseKey(host)
	if then := v.then(a); then == nil || !isKey && then.Read().Name == "" {
		return nil
	}
	return a
}

// then returns an account as an exact View has it, which is nil if it was opened later. It may be a copy.
func (v *View) then(a *Account) *Account {
	if v.past == nil || a == nil {
		return a
	}
	h := undo.Load(v.past, &a.holding)
	if h == nil {
		return nil
	}
	then := &Account{Key: a.Key, Weight: a.Weight, WeightedEpoch: a.WeightedEpoch, Bond: a.Bond, MisledEpoch: a.MisledEpoch, Class: a.Class}
	then.holding.Store(h)
	then.ties.Store(undo.Load(v.past, &a.ties))
	return then
}
