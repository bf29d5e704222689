package ledger_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAnOrdersSummaryIsSmallAndLeavesTheOrderAlone(t *testing.T) {
	order := &pb.Order{
		Id: "large", Params: &pb.Params{Fee: 9}, Module: make([]byte, 1<<20), Signature: []byte{1}, Freeze: [][]byte{{1}},
		Transfers: slices.Repeat([]*pb.Transfer{{Credit: 3, Debit: 2}}, 100), Leases: slices.Repeat([]*pb.Lease{{}}, 100),
	}
	original := proto.CloneOf(order)
	got := bank.Summarize(order, &pb.PastOrder{Id: "large", Epoch: 4, Short: []uint32{7}}, 5)
	want := &pb.OrderSummary{
		Epoch: 4, Stamp: 5, Transfers: 99, LeftOut: 1, Credited: 297, Debited: 198, LongLists: []string{"leases"},
		Order: &pb.Order{Id: "large", Params: &pb.Params{Fee: 9}, Freeze: [][]byte{{1}}},
	}
	if !proto.Equal(got, want) || !proto.Equal(order, original) {
		t.Errorf("the summary is %v, or the order has changed", got)
	}
}

func TestFiguresSayHowTheWeightIsSpread(t *testing.T) {
	after := new(pb.Checkpoint)
	for _, weight := range []uint64{1, 1, 12, 1, 1, 1, 0, 1, 1, 1, 1, 1, 2} {
		after.Accounts = append(after.Accounts, &pb.Account{Weight: weight})
	}
	after.Accounts = append(after.Accounts, &pb.Account{Weight: 900, Class: "gpu"})
	got := ledger.SettledFigures(&pb.Epoch{TotalPace: 5, Classes: []*pb.ClassEpoch{{Name: "gpu", TotalPace: 7}}}, after)
	want := &pb.Figures{Books: got.GetBooks(), Accounts: 14, Classes: []*pb.ClassFigures{
		{Work: 5, Hosts: 12, Weight: 24, Heaviest: 12, HeaviestTen: 22, HostsWithHalf: 2},
		{Name: "gpu", Work: 7, Hosts: 1, Weight: 900, Heaviest: 900, HeaviestTen: 900, HostsWithHalf: 1},
	}}
	if !proto.Equal(got, want) {
		t.Errorf("the figures are %v", got)
	}
}

func TestAViewsAccountsAddUpToItsBooksWhateverOrdersFollow(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256, 0}})
	views := []*ledger.View{n.Open()}
	for _, name := range []string{"a", "b", "c"} {
		transfers := []*pb.Transfer{{Host: n.NewHost(name).Public(), Name: name, Credit: 7}, {Host: n.Hosts[1].Public(), Debit: 2}}
		if err := n.Order(&pb.Order{Id: name, Transfers: transfers}).Err; err != nil {
			t.Fatal(err)
		}
		views = append(views, n.Open())
		for orders, v := range views {
			var held uint64
			accounts := slices.Collect(v.AllAccounts(bank.Range{}))
			for _, a := range accounts {
				held += protocol.Total(a)
			}
			if len(accounts) != len(n.Hosts)+orders || held != protocol.AllHeld(v.Figures().GetBooks().GetTotals()) {
				t.Errorf("after %d orders the accounts are %v, and the books %v", orders, accounts, v.Figures())
			}
		}
	}
}
