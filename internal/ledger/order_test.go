package ledger_test

import (
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func smallNet(t *testing.T) *ledgertest.Net {
	t.Helper()
	return ledgertest.New(t, ledgertest.Config{Weights: []uint64{1, 0}})
}

func TestAnOrderIsSafeToRetryInALaterEpoch(t *testing.T) {
	n := smallNet(t)
	credit := func(amount uint64) *pb.Order {
		return &pb.Order{Id: "invoice 7", Transfers: []*pb.Transfer{{Host: n.Hosts[1].Public(), Credit: amount}}}
	}
	accept(t, n.Order(credit(5)))
	n.Settle()
	accept(t, n.Order(credit(5)))
	wantRefusal(t, n.Order(credit(6)), pb.Reason_REASON_CONFLICT)
	equal(t, "balance", n.Open().Account("host-1").GetBalance(), ledgertest.Funds+5)
}

func TestOnlyTheOperatorCanOrder(t *testing.T) {
	n := smallNet(t)
	n.Operator.Key = n.Hosts[0].Key
	wantRefusal(t, n.Order(&pb.Order{Id: "a", Params: ledgertest.Params()}), pb.Reason_REASON_BAD_SIGNATURE)
}

func TestAnOrderThatFailsInPartDoesNothing(t *testing.T) {
	n := smallNet(t)
	key, fresh := n.Hosts[1].Public(), n.NewHost("fresh").Public()
	for reason, bad := range map[pb.Reason]*pb.Transfer{
		pb.Reason_REASON_UNFUNDED:  {Host: key, Debit: ledgertest.Funds},
		pb.Reason_REASON_LIMIT:     {Host: key, Credit: math.MaxInt64},
		pb.Reason_REASON_CONFLICT:  {Host: fresh, Name: "host-0"},
		pb.Reason_REASON_MALFORMED: {Host: fresh, Name: "two\nlines"},
	} {
		wantRefusal(t, n.Order(&pb.Order{Id: "a", Transfers: []*pb.Transfer{{Host: key, Debit: 1}, bad}}), reason)
	}
	equal(t, "balance", n.Open().Account("host-1").GetBalance(), ledgertest.Funds)
}

func TestAccountsNeverShowPartOfAnOrder(t *testing.T) {
	testmode.Full(t)
	const orders, steps = 100, 200
	n := smallNet(t)
	view, hosts := n.Open(), []string{"host-0", "host-1"}
	sum := func() uint64 {
		accounts := view.Accounts(hosts)
		return accounts[0].GetBalance() + accounts[1].GetBalance()
	}
	want := sum()
	var over atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for !over.Load() {
			if got := sum(); got != want {
				t.Errorf("the two accounts hold %d, not %d", got, want)
				return
			}
		}
	})
	defer reader.Wait()
	defer over.Store(true)
	var transfers []*pb.Transfer
	for range steps {
		transfers = append(transfers, &pb.Transfer{Host: n.Hosts[0].Public(), Debit: 1}, &pb.Transfer{Host: n.Hosts[1].Public(), Credit: 1})
	}
	for i := range orders {
		accept(t, n.Order(&pb.Order{Id: strconv.Itoa(i), Transfers: transfers}))
	}
}

func TestNewSettingsWaitForTheNextEpoch(t *testing.T) {
	n := smallNet(t)
	params := ledgertest.Params()
	params.Cost = 2
	accept(t, n.Order(&pb.Order{Id: "a", Params: params}))
	equal(t, "cost in the open epoch", n.Settle().Summary().GetParams().GetCost(), 1)
	equal(t, "cost in the next", n.Open().Summary().GetParams().GetCost(), 2)
}

func TestAHeldEpochDoesNotBeginUntilReleased(t *testing.T) {
	n := smallNet(t)
	accept(t, n.Order(&pb.Order{Id: "hold", HoldEpoch: new(uint64(2))}))
	n.Settle()
	if _, ticks := n.Open().NextTick(); ticks || n.Open().Phase() != pb.Phase_PHASE_WAITING {
		t.Fatalf("a held epoch is in %v", n.Open().Phase())
	}
	n.Now = n.Open().Summary().GetDueAt()
	accept(t, n.Order(&pb.Order{Id: "release", HoldEpoch: new(uint64(0))}))
	n.Sign()
	equal(t, "phase", n.Open().Phase(), pb.Phase_PHASE_WORK)
}

func TestAKeyThatCanSignNothingCannotBeFunded(t *testing.T) {
	identity := append([]byte{1}, make([]byte, 31)...)
	credit := &pb.Order{Id: "credit", Transfers: []*pb.Transfer{{Host: identity, Credit: 1}}}
	wantRefusal(t, smallNet(t).Order(credit), pb.Reason_REASON_MALFORMED)
}

func TestARosterNeedsASignatureOfItsOwn(t *testing.T) {
	n := smallNet(t)
	order := n.Operator.Order(&pb.Order{Id: "roster", Epoch: 1, Roster: ledgertest.Roster(2, 4)})
	order.Roster.Signature[0]++
	wantRefusal(t, n.Post(&pb.Command{Kind: &pb.Command_Order{Order: order}}), pb.Reason_REASON_BAD_SIGNATURE)
	accept(t, n.Order(order))
	if err := protocol.CheckOrderedRoster(n.Network, n.Settle().After().GetRoster()); err != nil {
		t.Errorf("the checkpoint's roster: %v", err)
	}
}

func TestANewRosterStartsTheSigningAgain(t *testing.T) {
	n := smallNet(t)
	n.RunWhile(func() bool { return n.Open().Phase() < pb.Phase_PHASE_SEALED })
	share := func(keeper uint64) *pb.Command {
		return &pb.Command{Kind: &pb.Command_Share{Share: n.Open().WantedShare(keeper)}}
	}
	n.Log(share(1))
	stale := share(2)
	wantRefusal(t, n.Order(&pb.Order{Id: "a", Roster: ledgertest.Roster(3, 4)}), pb.Reason_REASON_CONFLICT)
	accept(t, n.Order(&pb.Order{Id: "a", Roster: ledgertest.Roster(2, 4)}))
	n.Log(stale, share(3), share(4))
	equal(t, "phase with two new shares", n.Open().Phase(), pb.Phase_PHASE_SEALED)
	n.Log(share(1))
	equal(t, "phase with three of four", n.Open().Phase(), pb.Phase_PHASE_VALIDATION)
}

func TestAnOrderThatHoldsTheWaitingEpochAndActsAtOnceDoesNotBeginIt(t *testing.T) {
	n := smallNet(t)
	n.RunWhile(func() bool { return n.Open().Number() == 1 })
	params := ledgertest.Params()
	params.Cost++
	accept(t, n.Order(&pb.Order{Id: "mend", Params: params, AtOnce: true, HoldEpoch: new(uint64(2))}))
	equal(t, "phase", n.Open().Phase(), pb.Phase_PHASE_WAITING)
	equal(t, "cost", n.Open().Summary().GetParams().GetCost(), params.GetCost())
}
