package ledger_test

import (
	"maps"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestALowerDelayCutsEveryWaitToItselfAndNoFurther(t *testing.T) {
	const planted = 1_000_000_000_000_000
	b := newBazaar(t)
	h := b.homed()
	earnings := b.AccountOf(h.Public()).GetEarnings()
	accept(t, b.order(&pb.Order{PayoutDelayMs: uint64(protocol.MaxPayoutDelay.Milliseconds())}))
	b.credit(h.Public(), planted)
	accept(t, h.Instruct(&pb.Instruction{Address: new(ledgertest.Tag("moved"))}))
	b.Settle()

	b.RunTo(b.Now + 50_000)
	accept(t, b.order(&pb.Order{PayoutDelayMs: payoutDelayMs}))
	clerk := inOperatorsName(b.Net, "clerk") // whose debit leaves the hold
	grantTo(t, b.Net, clerk, protocol.NoLimit, pb.Right_RIGHT_DEBIT)
	accept(t, b.Post(orderBy(b.Net, clerk, &pb.Order{Deposit: true, Transfers: []*pb.Transfer{{Host: h.Public(), Debit: planted}}})))
	b.throughDelay(func() {
		b.wantDue(h.Public(), 0)
		equal(t, "the address", b.AccountOf(h.Public()).GetPayee().GetAddress(), homeTag)
	})
	b.wantDue(h.Public(), earnings)
	accept(t, b.pay(h.Public(), ledgertest.Tag("moved"), earnings))
}

func TestNoGrantedKeyShortensAHold(t *testing.T) {
	b := newBazaar(t)
	key, clerk := b.Hosts[0].Public(), b.NewHost("clerk").Signer
	grant := &pb.Grant{Key: clerk.Public(), Limit: protocol.NoLimit}
	for _, right := range slices.Sorted(maps.Keys(pb.Right_name))[1:] {
		if pb.Right(right) != pb.Right_RIGHT_BAN || b.View().Rules() >= protocol.Version7 {
			grant.Rights = append(grant.Rights, pb.Right(right))
		}
	}
	accept(t, b.order(&pb.Order{Grants: []*pb.Grant{grant}}))
	b.credit(key, 7)

	clerk.For = b.Operator.Public()
	b.Operator = clerk
	wantRefusal(t, b.order(&pb.Order{PayoutDelayMs: 1}), pb.Reason_REASON_WRONG_KEY)
	accept(t, b.order(&pb.Order{Deposit: true, Transfers: []*pb.Transfer{{Host: key, Debit: 7}}}))
	b.throughDelay(func() { equal(t, "what is held", protocol.HeldCredits(b.AccountOf(key).GetPayee()), 7) })
}

func TestTheFirstEpochTakesNothingOffInheritedWaits(t *testing.T) {
	b := &bazaar{Net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}}), t: t}
	b.Genesis.PayoutDelayMs = payoutDelayMs
	b.Genesis.GetAccounts()[0].Payee = &pb.Payee{NextAddress: thiefsTag, NextWaitMs: payoutDelayMs, Held: []*pb.Held{{Amount: 7, WaitMs: payoutDelayMs}}}
	b.Start("refounded")
	b.Settle()
	payee := b.AccountOf(b.Hosts[0].Public()).GetPayee()
	equal(t, "the address's wait", payee.GetNextWaitMs(), payoutDelayMs)
	equal(t, "the credit's wait", payee.GetHeld()[0].GetWaitMs(), payoutDelayMs)
}
