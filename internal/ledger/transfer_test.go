package ledger_test

import (
	"fmt"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestADebitOfEarningsNeverTakesTheDeposit(t *testing.T) {
	n := smallNet(t)
	key := n.NewHost("payee").Public()
	credit(t, n, key, 1000)
	accept(t, n.Order(&pb.Order{Id: "lost reward", Earnings: true, Transfers: []*pb.Transfer{{Host: key, Credit: 70}}}))
	rows := []*pb.Transfer{{Host: key, Debit: 50}, {Host: key, Debit: 50}, {Host: key, Debit: 20}}
	wantRefusal(t, n.Order(&pb.Order{Id: "payout", Earnings: true, Transfers: rows}), unfunded)
	equal(t, "short rows", fmt.Sprint(n.Order(&pb.Order{Id: "payout", Earnings: true, SkipShort: true, Transfers: rows}).Short), "[1]")
	equal(t, "balance", n.AccountOf(key).GetBalance(), 1000)
	equal(t, "earnings", n.AccountOf(key).GetEarnings(), 0)
}

func TestAnOrderLeavesOutJustTheRowsThatItLists(t *testing.T) {
	n := smallNet(t)
	key := n.NewHost("payee").Public()
	credit(t, n, key, 100)
	leavingOut := func(rows ...uint32) *pb.Order {
		return &pb.Order{Id: "payout", LeaveOut: rows, Transfers: []*pb.Transfer{{Host: key, Debit: 1}, {Host: key, Debit: 10}, {Host: key, Debit: 1000}}}
	}
	for _, rows := range [][]uint32{{3}, {1, 1}, {2, 0}} {
		wantRefusal(t, n.Order(leavingOut(rows...)), pb.Reason_REASON_MALFORMED)
	}
	wantRefusal(t, n.Order(leavingOut(0)), unfunded)
	for range 2 {
		equal(t, "short rows", fmt.Sprint(n.Order(leavingOut(0, 2)).Short), "[0 2]")
	}
	wantRefusal(t, n.Order(leavingOut(2)), conflict)
	equal(t, "balance", n.AccountOf(key).GetBalance(), 90)
}

func TestACreditReachesAMachineOnlyUnderItsName(t *testing.T) {
	n := smallNet(t)
	owner, machine := n.NewOwner("acme", 100_000), n.NewHost("machine")
	adoption := owner.Adoption(machine, 0)
	adoption.Name = ""
	accept(t, owner.Give(adoption))
	gift := func(id, name string, strict bool) *pb.Order {
		return &pb.Order{Id: id, NamesMachines: strict, Transfers: []*pb.Transfer{{Host: machine.Public(), Name: name, Credit: 7}}}
	}
	for _, strict := range []bool{true, false} {
		wantRefusal(t, n.Order(gift("by key", "", strict)), wrongKey)
		wantRefusal(t, n.Order(gift("naming", "alpha", strict)), wrongKey)
	}
	stripped := signedNow(n, n.Operator, gift("stripped", "", true))
	stripped.GetOrder().NamesMachines = false
	equal(t, "an order is taken without the flag that was signed", n.Post(stripped).Err == nil, false)
	equal(t, "balance", n.AccountOf(machine.Public()).GetBalance(), 0)

	accept(t, n.Order(&pb.Order{Id: "only a name", Transfers: []*pb.Transfer{{Host: machine.Public(), Name: "alpha"}}}))
	accept(t, n.Order(gift("named", "alpha", true)))
	equal(t, "balance", n.AccountOf(machine.Public()).GetBalance(), 7)
}
