package rules4

import (
	"cmp"
	"iter"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// CarriedOut is an order with the stamp of the entry in which it took effect.
type CarriedOut struct {
	Order *pb.Order
	Stamp int64
}

// BookedUnderOldRules is Epoch.Booked for an epoch of rules 1 or 2, which booked
// no lines. It takes the checkpoint before the epoch, and the epoch's orders.
func BookedUnderOldRules(before *pb.Checkpoint, orders []CarriedOut) iter.Seq[[]*pb.Line] {
	return bookOldOrders(before, orders).Booked()
}

// bookOldOrders returns an epoch that has only accounts. Their totals are right, though no stake is locked.
func bookOldOrders(before *pb.Checkpoint, orders []CarriedOut) *Epoch {
	l := &Ledger{Epoch: Epoch{now: before.GetStamp(), bank: newBank(before.GetAccounts()), summary: &pb.Epoch{Number: before.GetEpoch()}}}
	l.bookOpeningFunds()
	for _, carried := range orders {
		l.now = carried.Stamp
		for _, t := range carried.Order.GetTransfers() {
			a := l.bank.open(t.GetHost())
			a.change(func(h *holding) { h.name = cmp.Or(h.name, t.GetName()) })
			l.bookTransfer(a, t, carried.Order.GetId())
		}
	}
	l.bank.sorted()
	return &l.Epoch
}

// noteOldOrders remembers the orders that an entry of rules 1 or 2 carried out, in case its epoch is upgraded.
// If the entry settled the epoch, it returns them all and forgets them.
func (l *Ledger) noteOldOrders(entry *pb.Entry, applied Applied) (settled []CarriedOut) {
	for i, command := range entry.GetBatch().GetCommands() {
		if order := command.GetOrder(); order != nil && applied.Results[i].Changes {
			l.oldOrders = append(l.oldOrders, CarriedOut{Order: order, Stamp: entry.GetStamp()})
		}
	}
	if applied.Settled != nil {
		settled, l.oldOrders = l.oldOrders, nil
	}
	return settled
}

// ReplayOldOrders returns the orders that an epoch of rules 1 or 2 carried out, and uses up the ledger at its start.
// It needs no outputs, which may be pruned: from the seal to the settlement only orders changed what an order
// depends on. So it withholds the seed, and the epoch stays sealed.
func (l *Ledger) ReplayOldOrders(entries iter.Seq2[*pb.Entry, error]) ([]CarriedOut, error) {
	validates := func(c *pb.Command) bool {
		return c.GetOrder() == nil && c.GetClaim() == nil && c.GetGoodbye() == nil && c.GetShare().GetPurpose() != pb.Purpose_PURPOSE_CHALLENGE
	}
	for entry, err := range entries {
		if err != nil {
			return nil, err
		}
		if batch := entry.GetBatch(); batch != nil {
			kept := &pb.Batch{Version: batch.GetVersion(), Commands: slices.DeleteFunc(slices.Clone(batch.GetCommands()), validates)}
			entry = &pb.Entry{Index: entry.GetIndex(), Stamp: entry.GetStamp(), Batch: kept}
		}
		if applied, err := l.Apply(entry); err != nil || applied.Settled != nil {
			return applied.oldOrders, err
		}
	}
	return l.oldOrders, nil
}

// BookedFor is Epoch.BookedFor for the epoch that the entry settled, under any rules.
func (a Applied) BookedFor(key protocol.Key) []*pb.Line {
	epoch, hasLines := a.Settled.(*Epoch)
	if !hasLines {
		epoch = bookOldOrders(a.Settled.Before(), a.oldOrders)
	}
	return epoch.BookedFor(key)
}

// inheritLines gives an upgraded epoch the lines of its time under the old rules.
func (l *Ledger) inheritLines() {
	for lines := range BookedUnderOldRules(l.before, l.oldOrders) {
		l.bank.of(lines[0].GetHost()).change(func(h *holding) { h.lines = lines })
	}
	l.carriedOut, l.oldOrders = l.oldOrders, nil
}
