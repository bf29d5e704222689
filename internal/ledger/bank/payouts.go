package bank

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// This file has the parts of the operator's orders that govern payouts.

const (
	payoutDelaySubject = "payout delay"
	// frozenSubject is cut off by an order that freezes under rules 5, and voids only those that thaw. Later rules have one for each account.
	frozenSubject = "frozen"
)

func checkPayoutsShape(o *pb.Order) error {
	credits := slices.ContainsFunc(o.GetTransfers(), func(t *pb.Transfer) bool { return t.GetCredit() > 0 })
	for _, t := range o.GetTransfers() {
		if t.GetAddress() == "" {
			continue
		}
		if credits || t.GetDebit() == 0 || o.GetEarnings() || o.GetDeposit() {
			return malformed("a transfer with an address has a debit, and its order has no credit, and neither earnings nor deposit")
		}
		if err := protocol.CheckAddress(t.GetAddress()); err != nil {
			return err
		}
	}
	if err := checkAddressKeyShape(o.GetAddressKey()); err != nil {
		return err
	}
	keys := slices.Concat(o.GetFreeze(), o.GetThaw())
	switch longest := uint64(protocol.MaxPayoutDelay.Milliseconds()); {
	case o.GetPayoutDelayMs() > longest:
		return malformed("payout_delay_ms is at most %d", longest)
	case len(keys) > protocol.MaxTransfers || len(keys) > 0 && len(o.GetTransfers()) > 0:
		return malformed("an order freezes and thaws at most %d accounts, and then has no transfer", protocol.MaxTransfers)
	}
	for _, key := range keys {
		if err := CheckKey(key); err != nil {
			return err
		}
	}
	return nil
}

func (v *View) checkFreezing(o *pb.Order) error {
	for _, key := range slices.Concat(o.GetFreeze(), o.GetThaw()) {
		switch a := v.Of(key); {
		case a == nil:
			return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "key %x has no account", key)
		case len(a.readTies().owner) > 0:
			return wrongKey("key %x is a machine, whose funds are paid to its owner %x", key, a.readTies().owner)
		}
	}
	return nil
}

func (w *Writer) governPayouts(o *pb.Order) {
	if o.GetPayoutDelayMs() > 0 {
		if w.payoutDelayMs == 0 {
			w.delayedIn = w.Index
		}
		w.payoutDelayMs = o.GetPayoutDelayMs()
	}
	if key := o.GetAddressKey(); key != nil {
		w.addressKeys = append(slices.Clip(w.addressKeys), key)
	}
	w.setFrozen(o.GetFreeze(), true)
	w.setFrozen(o.GetThaw(), false)
}

func (w *Writer) setFrozen(keys [][]byte, frozen bool) {
	w.transferring.Lock()
	defer w.transferring.Unlock()
	for _, key := range keys {
		a := w.Of(key)
		w.remember(a)
		a.changePayee(func(p *pb.Payee) { p.Frozen = frozen })
	}
}
