package rules4

import (
	"crypto/sha256"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Rules 1 to 3 forgot some earnings, and the IDs of old orders. Only the archive has those, and the rules
// cannot read it. So the operator works them out, and an order puts them back. It moves no funds.

func checkRecallShape(r *pb.Recall) error {
	if n := len(r.GetEarnings()) + len(r.GetOrders()); n > maxTransfers {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "a recall holds at most %d rows, not %d; split it", maxTransfers, n)
	}
	for _, e := range r.GetEarnings() {
		if err := checkKey(e.GetHost()); err != nil {
			return err
		}
	}
	for _, o := range r.GetOrders() {
		if protocol.CheckName(o.GetId()) != nil || len(o.GetContentHash()) != sha256.Size {
			return malformed("a recalled order has a valid ID, and a content hash of %d bytes", sha256.Size)
		}
	}
	return nil
}

// An uncoveredFee is what the deposit paid of an owner's fee, at an index of the log.
type uncoveredFee struct{ index, amount uint64 }

// noteUncoveredFee comes before an owner's earnings are charged.
func (l *Ledger) noteUncoveredFee(owner *account, fee uint64) {
	if earnings := owner.read().earnings; fee > earnings && l.rules() >= protocol.Version4 {
		owner.changeTies(func(t *ties) { t.uncoveredFees = append(t.uncoveredFees, uncoveredFee{l.index, fee - earnings}) })
	}
}

// lessUnseenFees takes from a recalled amount the fees that would have come out of it, and that its order cannot know of.
// A settlement since such a fee has made the order void.
func (t *ties) lessUnseenFees(amount, seenIndex uint64) uint64 {
	for i := len(t.uncoveredFees) - 1; i >= 0 && t.uncoveredFees[i].index > seenIndex; i-- {
		amount -= min(amount, t.uncoveredFees[i].amount)
	}
	return amount
}

// recall skips a key that has no account, and an ID that is kept.
func (l *Ledger) recall(r *pb.Recall, seenIndex uint64) {
	for _, e := range r.GetEarnings() {
		if a := l.bank.of(e.GetHost()); a != nil {
			// A host that was adopted since it was read has had its funds swept, so a debit of its owner must find the earnings.
			if owner := a.readTies().owner; len(owner) > 0 {
				a = l.bank.of(owner)
			}
			amount := a.readTies().lessUnseenFees(e.GetAmount(), seenIndex)
			a.change(func(h *holding) { h.earnings = netEarnings(h.earnings, min(amount, maxSupply), 0) })
		}
	}
	for _, o := range r.GetOrders() {
		if l.ordersByID[o.GetId()] == nil {
			past := &pb.PastOrder{Id: o.GetId(), ContentHash: o.GetContentHash(), Epoch: o.GetEpoch(), Short: o.GetShort()}
			l.orders = append(l.orders, past)
			l.ordersByID[past.GetId()] = past
		}
	}
}
