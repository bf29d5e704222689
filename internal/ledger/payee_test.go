package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// payoutDelayMs is five of the test network's periods.
const payoutDelayMs = 15 * 60_000

// bazaar is a network that pays by addresses.
type bazaar struct {
	*ledgertest.Net
	t      *testing.T
	orders int
}

func newBazaar(t *testing.T) *bazaar {
	b := &bazaar{Net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score, score}}), t: t}
	accept(t, b.order(b.Delay(payoutDelayMs)))
	b.Settle()
	return b
}

func (b *bazaar) order(o *pb.Order) ledger.Result {
	b.orders++
	o.Id = fmt.Sprint("order ", b.orders)
	return b.Order(o)
}

func (b *bazaar) credit(key []byte, amount uint64) {
	b.t.Helper()
	accept(b.t, b.order(&pb.Order{Transfers: []*pb.Transfer{{Host: key, Name: b.AccountOf(key).GetName(), Credit: amount}}}))
}

func (b *bazaar) pay(key []byte, address string, amount uint64) ledger.Result {
	return b.order(&pb.Order{Transfers: []*pb.Transfer{{Host: key, Debit: amount, Address: address}}})
}

// wantDue fails unless the list says that an amount is due, and the rules refuse one more.
func (b *bazaar) wantDue(key []byte, amount uint64) {
	b.t.Helper()
	a := b.AccountOf(key)
	equal(b.t, "what is due", protocol.Due(a), amount)
	if address := a.GetPayee().GetAddress(); address != "" {
		wantRefusal(b.t, b.pay(key, address, amount+1), pb.Reason_REASON_UNFUNDED)
	}
}

// throughDelay calls check at once, and after each settlement that comes within the delay. It returns after the next.
func (b *bazaar) throughDelay(check func()) {
	for end := b.Now + payoutDelayMs; b.Settled.Summary().GetSettledAt() < end; b.Settle() {
		check()
	}
}

// homed returns a host whose address "home" is in force.
func (b *bazaar) homed() *ledgertest.Host {
	h := b.Hosts[0]
	accept(b.t, h.Instruct(&pb.Instruction{Address: new(homeTag)}))
	b.throughDelay(func() { playHonestly(b.t, b.Net, b.Hosts) })
	equal(b.t, "the address", b.AccountOf(h.Public()).GetPayee().GetAddress(), homeTag)
	return h
}

func TestAnAddressGetsNothingBeforeTheDelayEvenIfItIsTheFirst(t *testing.T) {
	b := newBazaar(t)
	h := b.Hosts[0]
	b.RunTo(b.Now + 50_000)
	for _, address := range []string{ledgertest.Tag("first"), ledgertest.Tag("second")} {
		accept(t, h.Instruct(&pb.Instruction{Address: &address, Withdrawal: new(uint64(500))}))
		b.throughDelay(func() {
			equal(t, "the address that the host is shown", b.Open().Standing(h.Public()).GetAccount().GetPayee().GetNextAddress(), address)
			wantRefusal(t, b.pay(h.Public(), address, 1), pb.Reason_REASON_UNFUNDED)
			accept(t, h.Instruct(&pb.Instruction{Address: &address})) // asking again does not begin the wait again
		})
		b.wantDue(h.Public(), 500)
		accept(t, b.pay(h.Public(), address, 500))
	}
}

func TestAnOutageDoesNotUseTheDelayUp(t *testing.T) {
	b := newBazaar(t)
	h := b.Hosts[0]
	accept(t, h.Instruct(&pb.Instruction{Address: new(thiefsTag)}))
	b.credit(h.Public(), 7)
	b.Outage((24 * time.Hour).Milliseconds())
	b.Settle()
	payee := b.AccountOf(h.Public()).GetPayee()
	if payee.GetAddress() != "" || protocol.HeldCredits(payee) != 7 {
		t.Errorf("after a day in which nobody could object, the payee is %v", payee)
	}
}

func TestAHostStopsAThiefWhoHasUsedUpItsInstructions(t *testing.T) {
	b := newBazaar(t)
	h := b.homed()
	closing := h.InstructionCommand(&pb.Instruction{Close: true})
	for i := range protocol.MaxInstructions {
		accept(t, h.Instruct(&pb.Instruction{Address: new(ledgertest.Tag(fmt.Sprint("thief-", i)))}))
	}
	wantRefusal(t, h.Instruct(&pb.Instruction{Address: new("")}), pb.Reason_REASON_LIMIT)
	accept(t, b.Post(closing))
	b.throughDelay(func() {
		wantRefusal(t, h.Instruct(&pb.Instruction{Address: new(thiefsTag)}), pb.Reason_REASON_CONFLICT)
		wantRefusal(t, h.Instruct(&pb.Instruction{Withdrawal: new(uint64)}), pb.Reason_REASON_CONFLICT)
	})
	wantRefusal(t, b.pay(h.Public(), ledgertest.Tag("thief-7"), 1), pb.Reason_REASON_UNFUNDED)
	accept(t, b.pay(h.Public(), homeTag, b.AccountOf(h.Public()).GetBalance()))
}

func TestAWithdrawalIsServedOnceHoweverItIsReplayedOrListed(t *testing.T) {
	b := newBazaar(t)
	h := b.homed()
	request := h.InstructionCommand(&pb.Instruction{Withdrawal: new(uint64(900))})
	accept(t, b.Post(request))
	due := b.AccountOf(h.Public()).GetEarnings() + 900
	b.wantDue(h.Public(), due)
	row := &pb.Transfer{Host: h.Public(), Debit: due - 100, Address: homeTag}
	twice := b.order(&pb.Order{SkipShort: true, Transfers: []*pb.Transfer{row, {Host: h.Public(), Debit: 101, Address: homeTag}}})
	equal(t, "the rows left out", fmt.Sprint(twice.Short), "[1]")
	accept(t, b.pay(h.Public(), homeTag, 100))
	for range 2 {
		if again := b.Post(request); again.Err != nil || again.Changes {
			t.Errorf("a repeat gives %+v", again)
		}
		b.wantDue(h.Public(), 0)
		b.Settle()
	}
	request = h.InstructionCommand(&pb.Instruction{Withdrawal: new(uint64(5))})
	accept(t, b.Post(request))
	accept(t, h.Instruct(&pb.Instruction{Withdrawal: new(uint64)}))
	wantRefusal(t, b.Post(request), pb.Reason_REASON_CONFLICT)
	b.wantDue(h.Public(), 0)
}

func TestAnInstructionIsNotReplayedOnAnAccountThatIsOpenedAgain(t *testing.T) {
	b := newBazaar(t)
	h := b.NewHost("stranger")
	wantRefusal(t, h.Instruct(&pb.Instruction{Address: new(ledgertest.Tag("early"))}), pb.Reason_REASON_UNFUNDED)
	b.credit(h.Public(), 50)
	first := h.InstructionCommand(&pb.Instruction{Withdrawal: new(uint64(50))})
	accept(t, b.Post(first))
	b.throughDelay(func() { b.wantDue(h.Public(), 0) })
	accept(t, b.pay(h.Public(), "", 50))
	b.Settle()
	equal(t, "the account", b.AccountOf(h.Public()), nil)
	b.credit(h.Public(), 50)
	wantRefusal(t, b.Post(first), pb.Reason_REASON_TOO_LATE)
}

func TestACreditPaysNeitherFeesNorBondsWhileItsRewardsAreCashed(t *testing.T) {
	const credit = 1_000_000
	b := newBazaar(t)
	h := b.NewHost("mule")
	b.credit(h.Public(), 1)
	accept(t, h.Instruct(&pb.Instruction{Address: new(ledgertest.Tag("mule")), Withdrawal: new(uint64(2 * credit))}))
	b.throughDelay(func() {})
	b.credit(h.Public(), credit)
	b.throughDelay(func() {
		if due := protocol.Due(b.AccountOf(h.Public())); due > 0 {
			accept(t, b.pay(h.Public(), ledgertest.Tag("mule"), due))
		}
		b.wantDue(h.Public(), 0)
		wantRefusal(t, b.order(&pb.Order{Earnings: true, Transfers: []*pb.Transfer{{Host: h.Public(), Debit: 1}}}), pb.Reason_REASON_UNFUNDED)
		if left := protocol.Total(b.AccountOf(h.Public())); left < credit {
			t.Fatalf("only %d of the credit is left to be taken back", left)
		}
		playHonestly(t, b.Net, append(b.Hosts[:3:3], h))
	})
	b.wantDue(h.Public(), b.AccountOf(h.Public()).GetBalance())
}

func TestACreditIsHeldHoweverItPassesThroughAnOwner(t *testing.T) {
	testmode.Full(t)
	const own, credit = 100_000, 5_000_000
	for name, launder := range map[string]func(b *bazaar, o *ledgertest.Owner, machine []byte){
		"by a machine's allowance": func(b *bazaar, o *ledgertest.Owner, machine []byte) {
			b.credit(o.Public(), credit)
			accept(b.t, o.Give(&pb.OwnerOrder{Machine: machine, Allowance: new(uint64(credit))}))
			accept(b.t, o.Give(&pb.OwnerOrder{Machine: machine, Allowance: new(uint64)}))
		},
		"by a sweep": func(b *bazaar, _ *ledgertest.Owner, machine []byte) { b.credit(machine, credit) },
		"by an adoption": func(b *bazaar, o *ledgertest.Owner, _ []byte) {
			mule := b.NewHost("mule")
			b.credit(mule.Public(), credit)
			accept(b.t, o.Give(o.Adoption(mule, 0)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBazaar(t)
			o, machine := b.NewOwner("acme", own), b.NewHost("machine")
			adoption := o.Adoption(machine, 0)
			adoption.Name = "acme/1"
			accept(t, o.Give(adoption))
			accept(t, o.Give(&pb.OwnerOrder{Address: ledgertest.Tag("acme"), Withdrawal: new(uint64(own + credit))}))
			b.throughDelay(func() { b.wantDue(o.Public(), 0) })
			launder(b, o, machine.Public())
			b.throughDelay(func() { wantRefusal(t, b.pay(o.Public(), ledgertest.Tag("acme"), own), pb.Reason_REASON_UNFUNDED) })
			accept(t, b.pay(o.Public(), ledgertest.Tag("acme"), credit))
		})
	}
}

func TestSteadyCreditsClearInTurnAndNoneEarly(t *testing.T) {
	b := newBazaar(t)
	key := b.Hosts[0].Public()
	var creditedAt []int64
	for range 20 {
		for range 3 {
			b.RunTo(b.Now + 1000)
			b.credit(key, 1)
			creditedAt = append(creditedAt, b.Now)
		}
		now := b.Settle().Summary().GetSettledAt()
		var young, recent uint64
		for _, at := range creditedAt {
			young += uint64(min(max(at+payoutDelayMs-now, 0), 1))
			recent += uint64(min(max(at+3*payoutDelayMs-now, 0), 1))
		}
		if payee := b.AccountOf(key).GetPayee(); protocol.HeldCredits(payee) < young || protocol.HeldCredits(payee) > recent || len(payee.GetHeld()) > 8 {
			t.Fatalf("%d credits are within the delay, and %d within three, but the payee is %v", young, recent, payee)
		}
	}
}

func TestAFrozenAccountIsNotPaidOrAdoptedAndNoOldOrderThawsIt(t *testing.T) {
	b := newBazaar(t)
	h, o := b.homed(), b.NewOwner("acme", 100_000)
	keys, earnings := [][]byte{h.Public()}, b.AccountOf(h.Public()).GetEarnings()
	oldThaw := b.Operator.Order(&pb.Order{Id: "old", Epoch: b.Open().Number(), SeenIndex: b.Open().Index(), Thaw: keys})
	accept(t, b.order(&pb.Order{Freeze: keys}))
	wantRefusal(t, b.Post(&pb.Command{Kind: &pb.Command_Order{Order: oldThaw}}), pb.Reason_REASON_CONFLICT)
	b.Settle()
	b.wantDue(h.Public(), 0)
	wantRefusal(t, b.order(&pb.Order{Earnings: true, Transfers: []*pb.Transfer{{Host: h.Public(), Debit: 1}}}), pb.Reason_REASON_UNFUNDED)
	wantRefusal(t, o.Give(o.Adoption(h, 0)), pb.Reason_REASON_CONFLICT)
	wantRefusal(t, b.order(&pb.Order{Freeze: [][]byte{b.NewHost("nobody").Public()}}), pb.Reason_REASON_NOT_FOUND)
	accept(t, b.order(&pb.Order{Thaw: keys}))
	b.wantDue(h.Public(), earnings)
}

func TestAHostsKeyCannotSetAnAddressAsAnOwnerOrAMachine(t *testing.T) {
	b := newBazaar(t)
	unmarked := b.NewOwner("a funded host", 100_000)
	wantRefusal(t, unmarked.Give(&pb.OwnerOrder{Address: thiefsTag}), pb.Reason_REASON_WRONG_KEY)

	marked, asHost := b.NewMarkedOwner("acme", ledgertest.Funds), b.NewHost("")
	asHost.Signer = marked.Signer
	accept(t, asHost.Claim(score, score))
	wantRefusal(t, marked.Give(&pb.OwnerOrder{Address: thiefsTag}), pb.Reason_REASON_WRONG_KEY)

	machine := b.NewHost("machine")
	accept(t, unmarked.Give(unmarked.Adoption(machine, 10)))
	wantRefusal(t, machine.Instruct(&pb.Instruction{Address: new(thiefsTag)}), pb.Reason_REASON_WRONG_KEY)
	wantRefusal(t, machine.Instruct(&pb.Instruction{Close: true}), pb.Reason_REASON_WRONG_KEY)
}

func TestBadInstructionsAndPayoutsAreRefused(t *testing.T) {
	plain := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
	accept(t, plain.Order(&pb.Order{Id: "key", AddressKey: ledgertest.AddressKey(1)}))
	wantRefusal(t, plain.Hosts[0].Instruct(&pb.Instruction{Address: new(homeTag)}), pb.Reason_REASON_LIMIT)

	b := newBazaar(t)
	h := b.Hosts[0]
	for _, i := range []*pb.Instruction{{}, {Close: true, Withdrawal: new(uint64)}, {Address: new("a,b")}, {Address: new("=1")}, {Address: new("a\n")}} {
		wantRefusal(t, h.Instruct(i), pb.Reason_REASON_MALFORMED)
	}
	forged := h.InstructionCommand(&pb.Instruction{Address: new(homeTag)})
	forged.GetInstruction().Address = new(thiefsTag)
	wantRefusal(t, b.Post(forged), pb.Reason_REASON_BAD_SIGNATURE)
	creditAndPay := []*pb.Transfer{{Host: h.Public(), Credit: 5}, {Host: h.Public(), Debit: 5, Address: homeTag}}
	wantRefusal(t, b.order(&pb.Order{Transfers: creditAndPay}), pb.Reason_REASON_MALFORMED)
}

func TestAClosedAccountStaysClosedOnceItIsEmpty(t *testing.T) {
	b := newBazaar(t)
	h := b.NewHost("stranger")
	b.credit(h.Public(), 50)
	accept(t, h.Instruct(&pb.Instruction{Address: new(homeTag)}))
	b.throughDelay(func() {})
	accept(t, h.Instruct(&pb.Instruction{Close: true}))
	accept(t, b.pay(h.Public(), homeTag, 50))
	b.Settle()
	b.credit(h.Public(), 50)
	wantRefusal(t, h.Instruct(&pb.Instruction{Address: new(thiefsTag)}), pb.Reason_REASON_CONFLICT)
	b.throughDelay(func() {})
	accept(t, b.pay(h.Public(), homeTag, 50))
}
