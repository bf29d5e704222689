package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (b *bazaar) debit(o *pb.Order, key []byte, amount uint64) error {
	o.Transfers = []*pb.Transfer{{Host: key, Debit: amount}}
	return b.order(o).Err
}

func TestADebitByHandServesAWithdrawal(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	b := newBazaar(t)
	h := b.homed()
	earnings := b.AccountOf(h.Public()).GetEarnings()
	accept(t, h.Instruct(&pb.Instruction{Withdrawal: new(uint64(1000))}))
	must(t, b.debit(new(pb.Order), h.Public(), earnings+200))
	must(t, b.debit(new(pb.Order), h.Public(), 300))
	b.wantDue(h.Public(), 500)
}

func TestARefundOfTheLastCreditServesAWithdrawal(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	b := newBazaar(t)
	h := b.homed()
	b.credit(h.Public(), 5000)
	accept(t, h.Instruct(&pb.Instruction{Withdrawal: new(uint64(5000))}))
	must(t, b.debit(new(pb.Order), h.Public(), b.AccountOf(h.Public()).GetEarnings()))
	must(t, b.debit(new(pb.Order), h.Public(), 5000))
	equal(t, "the withdrawal", b.AccountOf(h.Public()).GetPayee().GetWithdrawal(), 0)
}

func TestARefundOfTheLastCreditIsPaidOnceBesideEarnings(t *testing.T) {
	for _, asked := range []uint64{5000, 4000} {
		b := newBazaar(t)
		h := b.homed()
		b.credit(h.Public(), 5000)
		accept(t, h.Instruct(&pb.Instruction{Withdrawal: &asked}))
		owed := func() uint64 {
			a := b.AccountOf(h.Public())
			return a.GetEarnings() + a.GetPayee().GetWithdrawal()
		}
		before := owed()
		equal(t, "it has earnings", before > 5000, true)
		must(t, b.debit(new(pb.Order), h.Public(), 5000))
		equal(t, "what is still owed", owed(), before-5000)
	}
}

func TestUndoingAnyCreditLeavesAWithdrawalOpen(t *testing.T) {
	b := newBazaar(t)
	h := b.homed()
	b.credit(h.Public(), 700)
	accept(t, h.Instruct(&pb.Instruction{Withdrawal: new(uint64(1000))}))
	b.credit(h.Public(), 2500)
	for _, amount := range []uint64{2500, 300, 400} {
		must(t, b.debit(&pb.Order{Deposit: true}, h.Public(), amount))
		equal(t, "the withdrawal", b.AccountOf(h.Public()).GetPayee().GetWithdrawal(), 1000)
	}
}

func TestUndoingACreditLeavesTheAccountAsItWas(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	b := newBazaar(t)
	h := b.homed()
	due := protocol.Due(b.AccountOf(h.Public()))
	const slip = 5 * ledgertest.Funds
	b.credit(h.Public(), slip)
	equal(t, "the answer to an unmarked debit", pb.ReasonOf(b.debit(new(pb.Order), h.Public(), slip)), conflict)
	must(t, b.debit(&pb.Order{Deposit: true}, h.Public(), slip))
	b.wantDue(h.Public(), due)
}

func TestRefundingAnOldDepositClearsNoCreditEarly(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	b := newBazaar(t)
	key := b.Hosts[0].Public()
	b.credit(key, 5000)
	must(t, b.debit(&pb.Order{Deposit: true}, key, b.AccountOf(key).GetBalance()-4000))
	equal(t, "what is held", protocol.HeldCredits(b.AccountOf(key).GetPayee()), 4000)
}

func TestAWithdrawalNeedsAPayoutDelay(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	n, o := ownerWithToken(t, 1)
	wantRefusal(t, n.Hosts[0].Instruct(&pb.Instruction{Withdrawal: new(uint64(1))}), pb.Reason_REASON_LIMIT)
	wantRefusal(t, o.Give(&pb.OwnerOrder{Withdrawal: new(uint64(1))}), pb.Reason_REASON_LIMIT)
	accept(t, n.Hosts[0].Instruct(&pb.Instruction{Withdrawal: new(uint64(0))}))
}

func TestAnEmptiedAccountKeepsItsAddress(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	b := newBazaar(t)
	h := b.NewHost("customer")
	b.credit(h.Public(), 100)
	accept(t, h.Instruct(&pb.Instruction{Address: new(homeTag), Withdrawal: new(uint64(100))}))
	b.throughDelay(func() {})
	accept(t, b.pay(h.Public(), homeTag, 100))
	b.Settle()
	equal(t, "the address", b.AccountOf(h.Public()).GetPayee().GetAddress(), homeTag)
}
