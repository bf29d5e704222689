package ledger

import (
	"kestrelgrid.example/assay/internal/support/undo"
	"kestrelgrid.example/assay/protocol"
)

// undoneChanges is how many of the latest changes to accounts a reader can leave out. Each keeps about 350 bytes.
const undoneChanges = 1 << 16

// Exact returns a View whose accounts, lines, orders and hosts show no later entry, so that they are the same on all keepers.
// It is for one look-up. It is nil if too much has changed since.
func (v *View) Exact() *View {
	exact := &View{state: v.state, pastBank: v.bank.changes.After(v.index)}
	if v.court != nil {
		exact.pastCourt = v.court.Changes().After(v.index)
	}
	if exact.pastBank == nil || v.court != nil && exact.pastCourt == nil {
		return nil
	}
	return exact
}

// Undone returns how many later changes the View has had to look through.
func (v *View) Undone() int { return v.pastBank.Undone() + v.pastCourt.Undone() }

// endEntry gives the changes so far to the last entry.
func (s *state) endEntry() {
	s.ordersListed = len(s.bank.orders.all())
	s.bank.changes.End(s.index)
	if s.court != nil {
		s.court.Changes().End(s.index)
	}
}

// find is the bank's, but for an exact View it misses accounts and names of later entries.
func (v *View) find(host string) *account {
	a := v.bank.find(host)
	_, isKey := protocol.ParseKey(host)
	if then := v.then(a); then == nil || !isKey && then.read().name == "" {
		return nil
	}
	return a
}

// then returns an account as an exact View has it, which is nil if it was opened later. It may be a copy.
func (v *View) then(a *account) *account {
	if v.pastBank == nil || a == nil {
		return a
	}
	h := undo.Load(v.pastBank, &a.holding)
	if h == nil {
		return nil
	}
	then := &account{key: a.key, weight: a.weight, weightedEpoch: a.weightedEpoch, bond: a.bond, misledEpoch: a.misledEpoch, class: a.class}
	then.holding.Store(h)
	then.ties.Store(undo.Load(v.pastBank, &a.ties))
	return then
}
