package bank

import (
	"bytes"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A debit of the deposit either pays it out or takes a credit back. It undoes the last credit if it has just that amount
// and is marked as a deposit. Any other frees nothing early. Only an unmarked one counts as cash, and serves a withdrawal.

// beyond returns what is left of an amount once a part is taken, or 0.
func beyond(amount, part uint64) uint64 { return amount - min(amount, part) }

func matchesLastCredit(p *pb.Payee, t *pb.Transfer) bool {
	return t.GetDebit() > 0 && t.GetDebit() == p.GetLastCredit() && t.GetCredit() == 0 && t.GetAddress() == ""
}

// checkMarked refuses a debit that would take earnings, though it may be meant to undo a credit.
// It lets one pass while a withdrawal is open, since no marked debit could serve that.
func (v *View) checkMarked(o *pb.Order, t *pb.Transfer) error {
	a := v.Of(t.GetHost())
	h := a.Read()
	if o.GetEarnings() || o.GetDeposit() || o.GetSkipShort() || h.Earnings == 0 || !matchesLastCredit(h.payee, t) ||
		h.payee.GetWithdrawal() > 0 || beyond(protocol.Total(a.Message(h)), h.Earnings) < t.GetDebit() {
		return nil
	}
	return pb.Refuse(pb.Reason_REASON_CONFLICT, "the last credit of key %x was %d too, and this debit would take its earnings first; "+
		"set deposit if it undoes the credit, or earnings if it pays earnings", t.GetHost(), t.GetDebit())
}

// payeeAfter returns an account's payee once a transfer is carried out. What it pays out of the deposit serves the withdrawal.
func (v *View) payeeAfter(h *Holding, o *pb.Order, t *pb.Transfer) *pb.Payee {
	served := beyond(t.GetDebit(), h.Earnings)
	if t.GetAddress() == "" && (!v.hasRules6() || o.GetEarnings() || o.GetDeposit()) {
		served = 0
	}
	if served == 0 { // guard: serve-withdrawal
		return h.payee
	}
	return editedPayee(h.payee, func(p *pb.Payee) { p.Withdrawal = beyond(p.GetWithdrawal(), served) })
}

// noteDeposit keeps the last credit, and ends the hold on credits that a transfer takes back. It comes before the balance changes.
func (w *Writer) noteDeposit(a *Account, o *pb.Order, t *pb.Transfer) {
	if !w.hasRules6() {
		return
	}
	if o.GetDeposit() && t.GetDebit() > 0 {
		w.takeBack(a, t, bytes.Equal(w.signerOf(o), w.operatorKey()))
	}
	if !o.GetEarnings() && t.GetCredit() > 0 {
		w.cashier(a).changePayee(func(p *pb.Payee) { p.LastCredit = t.GetCredit() })
	}
}

// takeBack lets only the operator end a hold, since holds are there to catch the thief of a granted key.
func (w *Writer) takeBack(a *Account, t *pb.Transfer, byOperator bool) {
	cashier := w.cashier(a)
	h := cashier.Read()
	if cashier != a {
		h.Balance += a.Read().Balance
	}
	cleared := beyond(beyond(h.Balance, h.Earnings), protocol.HeldCredits(h.payee))
	cashier.changePayee(func(p *pb.Payee) {
		if matchesLastCredit(p, t) {
			p.LastCredit, cleared = 0, 0
		}
		if byOperator {
			releaseHeld(p, beyond(t.GetDebit(), cleared))
		}
	})
}

// releaseHeld takes the oldest holds first, so that no later credit clears early.
func releaseHeld(p *pb.Payee, amount uint64) {
	for _, held := range p.GetHeld() {
		held.Amount, amount = beyond(held.GetAmount(), amount), beyond(amount, held.GetAmount())
	}
	p.Held = slices.DeleteFunc(p.Held, func(held *pb.Held) bool { return held.GetAmount() == 0 })
}
