package bank

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A host's new address and every credit must wait before they lead to cash. journal/withdrawals.md has the reasons.

const (
	// maxHeld bounds an account's list of held credits.
	maxHeld = 8
	// An epoch counts towards a wait for so many periods at most. So no wait runs out in an outage, when nobody can object.
	periodsCounted = 2
)

// editedPayee returns a changed copy, since Views and checkpoints share the original. An empty one is nil.
func editedPayee(was *pb.Payee, edit func(*pb.Payee)) *pb.Payee {
	p := proto.CloneOf(cmp.Or(was, new(pb.Payee)))
	edit(p)
	if proto.Size(p) == 0 {
		return nil
	}
	return p
}

func (a *Account) changePayee(edit func(*pb.Payee)) {
	a.Change(func(h *Holding) { h.payee = editedPayee(h.payee, edit) })
}

// setAddress puts an address in force, and calls off any change.
func setAddress(p *pb.Payee, address string, encrypted *pb.EncryptedAddress) {
	p.Address, p.Encrypted = address, encrypted
	cancelChange(p)
}

func cancelChange(p *pb.Payee) { p.NextAddress, p.NextEncrypted, p.NextWaitMs = "", nil, 0 }

// PayoutDelayMs returns how long a host's new address waits, and a credit is held.
func (v *View) PayoutDelayMs() uint64 { return v.payoutDelayMs }

// countedMs returns what the open epoch has counted towards a wait so far.
func (v *View) countedMs() uint64 {
	if v.Before.GetStamp() == 0 {
		return 0 // a genesis does not say when its epoch began
	}
	p := v.Before.GetParams()
	periodMs := max(p.GetPeriodMs(), p.GetWorkMs()+p.GetValidationMs()+p.GetEscalationMs())
	return uint64(min(v.Now-v.Before.GetStamp(), periodsCounted*periodMs))
}

// newWaitMs returns a wait that begins now. The settlement will count the whole epoch off it, so it has the part that is over.
func (v *View) newWaitMs() uint64 { return v.payoutDelayMs + v.countedMs() }

// holdCredit keeps a credit from leaving as cash for a while.
func (w *Writer) holdCredit(a *Account, amount uint64) {
	if amount == 0 || w.payoutDelayMs == 0 { // guard: hold-credit
		return
	}
	w.cashier(a).changePayee(func(p *pb.Payee) { addHeld(p, amount, w.newWaitMs()) })
}

// cashier returns the account through which an account's funds leave as cash, ready to be changed. That is a machine's owner.
func (w *Writer) cashier(a *Account) *Account {
	if owner := a.readTies().owner; len(owner) > 0 {
		a = w.Of(owner)
		w.remember(a)
	}
	return a
}

func addHeld(p *pb.Payee, amount, waitMs uint64) {
	if n := len(p.GetHeld()); n == 0 || n < maxHeld && p.GetHeld()[n-1].GetWaitMs() != waitMs {
		p.Held = append(p.Held, new(pb.Held))
	}
	last := p.GetHeld()[len(p.GetHeld())-1]
	last.Amount = min(last.GetAmount()+min(amount, MaxSupply), MaxSupply)
	last.WaitMs = max(last.GetWaitMs(), waitMs)
}

// passPayeeOn gives a new machine's held credits to its owner, who has its funds from now on.
func passPayeeOn(owner, machine *Account) {
	for _, held := range machine.Read().payee.GetHeld() {
		owner.changePayee(func(p *pb.Payee) { addHeld(p, held.GetAmount(), held.GetWaitMs()) })
	}
	machine.Change(func(h *Holding) { h.payee = nil })
}

// countWaits counts the epoch off the waits of an account of the next checkpoint, and ends those that are over.
// None stays longer than the delay, so the operator can undo a long one that a thief of its key has set.
func (v *View) countWaits(next *pb.Account) {
	if next.GetPayee().GetNextAddress() == "" && len(next.GetPayee().GetHeld()) == 0 {
		return
	}
	left := func(waitMs uint64) uint64 { return min(waitMs-min(waitMs, v.countedMs()), v.payoutDelayMs) }
	next.Payee = editedPayee(next.GetPayee(), func(p *pb.Payee) {
		for _, held := range p.GetHeld() {
			held.WaitMs = left(held.GetWaitMs())
		}
		p.Held = slices.DeleteFunc(p.Held, func(held *pb.Held) bool { return held.GetWaitMs() == 0 })
		p.NextWaitMs = left(p.GetNextWaitMs())
		if p.GetNextAddress() != "" && p.GetNextWaitMs() == 0 { // guard: address-waits
			setAddress(p, p.GetNextAddress(), p.GetNextEncrypted())
		}
	})
}

// funds returns as much of an account as says what can be paid out of it.
func (h *Holding) funds() *pb.Account {
	return &pb.Account{Balance: h.Balance, Earnings: h.Earnings, Payee: h.payee}
}

// dueAt returns what a payout to an address may take of an account, and words for that.
func dueAt(h *Holding, address string) (amount uint64, what string) {
	if address == h.payee.GetAddress() {
		amount = protocol.Due(h.funds())
	}
	return amount, fmt.Sprintf("due at the address %q", address)
}

// needPayoutDelay refuses a new address or a withdrawal in a network whose operator does not pay by them.
func (v *View) needPayoutDelay(address string, withdrawal uint64) error {
	const text = "this network takes no %s until its operator has run `assay payouts delay`"
	switch {
	case v.payoutDelayMs > 0:
	case address != "":
		return pb.Refuse(pb.Reason_REASON_LIMIT, text, "payout address")
	case withdrawal > 0 && v.hasRules6():
		return pb.Refuse(pb.Reason_REASON_LIMIT, text, "withdrawal")
	}
	return nil
}

// checkPayee refuses a checkpoint's account whose payee or tokens the rules could not have made.
func checkPayee(a *pb.Account) error {
	p, tokens := a.GetPayee(), a.GetTokens()
	for i, t := range tokens {
		if i >= protocol.MaxTokens || a.GetNonce() == 0 || t.GetMachines() == 0 || i > 0 && tokenByKey(tokens[i-1], t.GetKey()) >= 0 {
			return malformed("key %x is no owner, or its tokens are too many, used up or out of order", a.GetKey())
		}
	}
	if p != nil && len(a.GetOwner()) > 0 || len(p.GetHeld()) > maxHeld || p.GetWithdrawal() > MaxSupply {
		return malformed("key %x is a machine with a payee, or has too many held credits or too large a withdrawal", a.GetKey())
	}
	return cmp.Or(checkAddressShape(p.GetAddress(), p.GetEncrypted()), checkAddressShape(p.GetNextAddress(), p.GetNextEncrypted()))
}
