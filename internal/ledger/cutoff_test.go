package ledger_test

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	conflict = pb.Reason_REASON_CONFLICT
	unfunded = pb.Reason_REASON_UNFUNDED
)

// signedNow returns an order that is dated and signed, but not sent.
func signedNow(n *ledgertest.Net, by protocol.Signer, o *pb.Order) *pb.Command {
	o.Epoch, o.SeenIndex = n.Open().Number(), n.Open().Index()
	return orderCommand(by.Order(o))
}

// wantVoid fails unless keepers and the log refuse each command, now and in the next epoch.
func wantVoid(t *testing.T, n *ledgertest.Net, commands ...*pb.Command) {
	t.Helper()
	for range 2 {
		for _, cmd := range commands {
			preview := n.Open().Preview(cmd)
			wantRefusal(t, preview, conflict)
			equal(t, "a void order needs an entry", preview.NeedsEntry(), false)
			wantRefusal(t, n.Log(cmd)[0], conflict)
		}
		n.Settle()
	}
}

func credit(t *testing.T, n *ledgertest.Net, key []byte, amount uint64) {
	t.Helper()
	accept(t, n.Order(&pb.Order{Id: fmt.Sprint("credit ", n.Open().Index()), Transfers: []*pb.Transfer{{Host: key, Credit: amount}}}))
}

func TestARefusalVoidsEveryEarlierTryOfAnOrder(t *testing.T) {
	n := smallNet(t)
	key := n.NewHost("payee").Public()
	debit := func() *pb.Order { return &pb.Order{Id: "refund", Transfers: []*pb.Transfer{{Host: key, Debit: 500}}} }
	credit(t, n, key, 100)
	delayed := signedNow(n, n.Operator, debit())
	n.Settle()
	refused := signedNow(n, n.Operator, debit())
	wantRefusal(t, n.Post(refused), unfunded)
	credit(t, n, key, 900)
	wantVoid(t, n, delayed, refused)
	accept(t, n.Order(debit()))
	equal(t, "balance", n.AccountOf(key).GetBalance(), 500)
}

func TestAnOrderIsVoidOnceALaterOneHasSetTheSameThing(t *testing.T) {
	dearer := ledgertest.Params()
	dearer.Fee++
	for name, c := range map[string]struct{ old, later *pb.Order }{
		"payments key": {&pb.Order{PaymentsKey: protocol.Signer{Key: ledgertest.Key("revoked")}.Public()}, &pb.Order{PaymentsKey: []byte{}}},
		"params":       {&pb.Order{Params: dearer}, &pb.Order{Params: ledgertest.Params()}},
		"hold":         {&pb.Order{HoldEpoch: new(uint64(9))}, &pb.Order{HoldEpoch: new(uint64)}},
		"release":      {&pb.Order{HoldEpoch: new(uint64)}, &pb.Order{HoldEpoch: new(uint64(9))}},
	} {
		t.Run(name, func(t *testing.T) {
			n := smallNet(t)
			c.old.Id, c.later.Id = "old", "later"
			old := signedNow(n, n.Operator, c.old)
			unrelated := signedNow(n, n.Operator, &pb.Order{Id: "unrelated", Transfers: []*pb.Transfer{{Host: n.Hosts[0].Public(), Credit: 1}}})
			accept(t, n.Order(c.later))
			wantVoid(t, n, old)
			equal(t, "an order on something else counts", n.Post(unrelated).Changes, true)
		})
	}
}

func TestAnOrderThatNamesItsSettingsIsVoidOnlyByALaterOneOnThose(t *testing.T) {
	const fee, bond, all = 1 << 8, 1 << 9, 0
	for _, c := range []struct {
		old, later   uint64
		atOnce, void bool
	}{
		{old: fee, later: bond}, {old: fee, later: bond, atOnce: true, void: true},
		{old: fee, later: fee | bond, void: true}, {old: fee, later: all, void: true}, {old: all, later: bond, void: true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			n, dearer, replaces := smallNet(t), ledgertest.Params(), protocol.ParamsHash(ledgertest.Params())
			dearer.Fee++
			old := signedNow(n, n.Operator, &pb.Order{Id: "old", Params: dearer, ReplacesParams: replaces, SetsParams: c.old, AtOnce: c.atOnce})
			accept(t, n.Order(&pb.Order{Id: "later", Params: ledgertest.Params(), ReplacesParams: replaces, SetsParams: c.later}))
			if c.void {
				wantVoid(t, n, old)
				return
			}
			n.Settle()
			accept(t, n.Post(old))
		})
	}
	n := smallNet(t)
	wantRefusal(t, n.Order(&pb.Order{Id: "blind", Params: ledgertest.Params(), SetsParams: fee}), pb.Reason_REASON_MALFORMED)
	altered := signedNow(n, n.Operator, &pb.Order{Id: "altered", Params: ledgertest.Params(), ReplacesParams: protocol.ParamsHash(ledgertest.Params()), SetsParams: fee})
	altered.GetOrder().SetsParams = bond
	wantRefusal(t, n.Post(altered), pb.Reason_REASON_BAD_SIGNATURE)
}

func TestAnOrderThatWasRefusedForItsKeyStaysSoOnceTheKeyIsInForce(t *testing.T) {
	n := smallNet(t)
	debit := func(id string) *pb.Order {
		return &pb.Order{Id: id, Transfers: []*pb.Transfer{{Host: n.Hosts[0].Public(), Debit: 1}}}
	}
	payer := signing(n.NewHost("payer").Signer, n.Network.GetOperatorKey())
	successor := signing(n.NewHost("successor").Signer, n.Network.GetOperatorKey())
	early := []*pb.Command{signedNow(n, payer, debit("a")), signedNow(n, successor, debit("b"))}
	for _, cmd := range early {
		wantRefusal(t, n.Post(cmd), wrongKey)
	}
	accept(t, n.Order(&pb.Order{Id: "payer", PaymentsKey: payer.SigningKey()}))
	replaceOperator(t, n, "successor")
	wantVoid(t, n, early...)
}

func TestARefusalVoidsAnOwnersOrder(t *testing.T) {
	n := smallNet(t)
	owner := n.NewOwner("acme", 1000)
	adoption := func() *pb.OwnerOrder { return owner.Adoption(n.NewHost("machine"), 5000) }
	refused := owner.Command(adoption())
	wantRefusal(t, n.Post(refused), unfunded)
	credit(t, n, owner.Public(), 9000)
	wantVoid(t, n, refused)

	// One that is signed offline stays good while other things happen.
	offline := owner.Command(adoption())
	n.Settle()
	credit(t, n, owner.Public(), 1)
	equal(t, "it counts", n.Post(offline).Changes, true)
}

func TestAnOwnerCannotFillTheLogWithRefusals(t *testing.T) {
	n := smallNet(t)
	owner, logged := n.NewOwner("acme", 1000), 0
	for range 100 {
		if owner.Give(owner.Adoption(n.NewHost("machine"), 5000)).NeedsEntry() {
			logged++
		}
	}
	equal(t, "logged refusals", logged, 16)
	n.Settle()
	accept(t, owner.Give(owner.Adoption(n.NewHost("machine"), 1)))
}

func TestIDsOutlastOrdersAndCutoffsDoNot(t *testing.T) {
	testmode.Full(t)
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}})
	n.Unsigned = true
	gift := func() *pb.Order {
		return &pb.Order{Id: "gift", Transfers: []*pb.Transfer{{Host: n.Hosts[0].Public(), Credit: 7}}}
	}
	accept(t, n.Order(gift()))
	release := signedNow(n, n.Operator, &pb.Order{Id: "old", HoldEpoch: new(uint64)})
	accept(t, n.Order(&pb.Order{Id: "later", HoldEpoch: new(uint64)}))
	for range protocol.OrderEpochs {
		n.Settle()
	}
	wantRefusal(t, n.Post(release), conflict)
	n.Settle()
	wantRefusal(t, n.Post(release), pb.Reason_REASON_TOO_LATE)
	equal(t, "cutoffs", len(n.Open().Before().GetCutoffs()), 0)
	repeat := n.Order(gift())
	accept(t, repeat)
	equal(t, "a late repeat changes something", repeat.Changes, false)
}

func TestAnOwnersRepeatIsKnownOrSaidToBeInDoubt(t *testing.T) {
	n := smallNet(t)
	owner, machine := n.NewOwner("acme", 9000), n.NewHost("machine")
	adoption, rival := owner.Command(owner.Adoption(machine, 1)), owner.Command(owner.Adoption(machine, 2))
	accept(t, n.Post(adoption))
	accept(t, owner.Give(&pb.OwnerOrder{Machine: machine.Public(), Allowance: new(uint64(3))}))
	repeat := n.Post(adoption)
	accept(t, repeat)
	equal(t, "the repeat changes something", repeat.Changes, false)
	wantRefusal(t, n.Post(rival), conflict)
	n.Settle()
	wantRefusal(t, n.Post(adoption), pb.Reason_REASON_TOO_LATE)
}

func TestAnOrderThatWasRefusedForWantOfAnAccountStaysRefused(t *testing.T) {
	n := smallNet(t)
	owner := n.NewOwner("acme", 1)
	drafted := owner.Command(owner.Adoption(n.NewHost("machine"), 5))
	accept(t, n.Order(&pb.Order{Id: "emptied", Transfers: []*pb.Transfer{{Host: owner.Public(), Debit: 1}}}))
	n.Settle()
	last := owner.Command(owner.Adoption(n.NewHost("machine"), 5))
	for _, adoption := range []*pb.Command{drafted, last} {
		wantRefusal(t, n.Post(adoption), unfunded)
	}
	// These could count once there is an account, so they get no final answer.
	for _, edit := range []func(*pb.OwnerOrder){func(o *pb.OwnerOrder) { o.Nonce++ }, func(o *pb.OwnerOrder) { o.SeenIndex += 9 }} {
		ahead := owner.Command(owner.Adoption(n.NewHost("machine"), 5))
		edit(ahead.GetOwnerOrder())
		owner.OwnerOrder(ahead.GetOwnerOrder())
		wantRefusal(t, n.Post(ahead), pb.Reason_REASON_TOO_EARLY)
	}
	credit(t, n, owner.Public(), 9000)
	for range 2 {
		for _, adoption := range []*pb.Command{drafted, last} {
			wantRefusal(t, n.Post(adoption), pb.Reason_REASON_CONFLICT)
		}
		n.Settle()
	}
	accept(t, owner.Give(owner.Adoption(n.NewHost("machine"), 5)))
}
