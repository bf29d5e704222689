package bank

import (
	"bytes"
	"cmp"
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Empty returns a bank with no account, for a View of earlier rules.
func Empty() State { return State{accounts: newAccounts(nil)} }

// Load starts an epoch from a checkpoint, given the table of its weights.
func (s *State) Load(c *pb.Checkpoint, table *committee.Table) error {
	*s = State{
		accounts: newAccounts(c.GetAccounts()), Totals: TotalsOf(c.GetTotals()),
		pastOrders: slices.Clone(c.GetOrders()), cutoffsBySubject: newLookup[string, *pb.Cutoff](0), epochUses: newLookup[string, epochUse](0),
		paymentsKey: c.GetPaymentsKey(), grants: c.GetGrants(), formerGrants: c.GetFormerGrants(), usage: c.GetUsage(), recovery: c.GetRecovery(),
		payoutDelayMs: c.GetPayoutDelayMs(), addressKeys: c.GetAddressKeys(),
	}
	s.seat(table)
	for _, cutoff := range c.GetCutoffs() {
		s.addCutoff(cutoff)
	}
	s.indexOrders(c.GetOrders())
	return s.Totals.audit(c.GetAccounts())
}

// Store fills in the bank's part of the next checkpoint, but for the accounts.
func (w *Writer) Store(next *pb.Checkpoint) {
	next.Totals, next.Orders, next.Cutoffs = w.Totals.Message(), w.pastOrders, w.lastingCutoffs(next.GetEpoch())
	next.PaymentsKey, next.Grants, next.FormerGrants = w.paymentsKey, w.grants, w.lastingFormerGrants()
	next.Usage, next.Recovery = w.usage, w.recovery
	next.PayoutDelayMs, next.AddressKeys = w.payoutDelayMs, w.addressKeys
}

// CheckCheckpoint refuses a checkpoint whose grants, keys or accounts the rules cannot run from.
func CheckCheckpoint(c *pb.Checkpoint) error {
	if err := cmp.Or(checkGrantList(c.GetGrants()), checkRecovery(c.GetRecovery()), checkAddressKeys(c.GetAddressKeys()), checkAccounts(c.GetAccounts())); err != nil {
		return err
	}
	return checkTies(c.GetAccounts())
}

// Restart gives back to an epoch that earlier rules had opened the lines and goodbyes that it got under those.
func (w *Writer) Restart(lines []*pb.Line, leaving map[protocol.Key]bool) {
	booked := map[protocol.Key][]*pb.Line{}
	for _, line := range lines {
		key := protocol.Key(line.GetHost())
		booked[key] = append(booked[key], line)
	}
	for _, a := range w.all {
		a.Change(func(h *Holding) { h.lines, h.Leaving = booked[a.Key], leaving[a.Key] })
		if _, stored := slices.BinarySearchFunc(w.Before.GetAccounts(), a.Key[:], StoredByKey); !stored {
			w.opened.add(a)
		}
	}
	byTime := func(a, b *pb.Line) int { return cmp.Compare(a.GetStamp(), b.GetStamp()) }
	w.booked.add(slices.SortedStableFunc(slices.Values(lines), byTime)...)
}

// ListAgain shows readers an order that such an epoch carried out.
func (w *Writer) ListAgain(o *pb.Order, stamp int64) {
	w.orders.add(Summarize(o, w.lastOrderUnder(o.GetId()).PastOrder, stamp))
}

func checkAccounts(accounts []*pb.Account) error {
	names := make(map[string]bool, len(accounts))
	var last []byte
	for _, a := range accounts {
		if err := CheckIdentity(a.GetKey(), a.GetName()); err != nil {
			return err
		}
		if err := checkPayee(a); err != nil {
			return err
		}
		switch {
		case bytes.Compare(last, a.GetKey()) >= 0:
			return malformed("key %x is repeated or out of order", a.GetKey())
		case a.GetName() != "" && names[a.GetName()]:
			return malformed("the name %q is used twice", a.GetName())
		case a.GetStaked() != 0:
			return malformed("key %x has a stake between epochs", a.GetKey())
		}
		last, names[a.GetName()] = a.GetKey(), true
	}
	return nil
}
