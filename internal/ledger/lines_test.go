package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// ledgertest checks at every settlement of every test that all lines add up.

func TestAnOrdersLinesShowAtOnceAndStayAsTheyAre(t *testing.T) {
	n := smallNet(t)
	key := protocol.Key(n.Hosts[1].Public())
	accept(t, n.Order(&pb.Order{Id: "invoice 7", Transfers: []*pb.Transfer{{Host: key[:], Credit: 5, Debit: 2}, {Host: key[:]}}}))
	open := n.Open().Lines(key)
	var got []string
	for _, line := range open {
		got = append(got, fmt.Sprintf("%d %s %d %q", line.GetIndex(), pb.Word(line.GetKind()), line.GetAmount(), line.GetOrder()))
	}
	want := []string{fmt.Sprintf(`0 opening %d ""`, uint64(ledgertest.Funds)), `1 credit 5 "invoice 7"`, `2 debit -2 "invoice 7"`}
	if !slices.Equal(got, want) {
		t.Errorf("the lines are %q, not %q", got, want)
	}
	equal(t, "total", open[2].GetTotal(), protocol.Total(n.Open().Account("host-1")))

	settled := n.Settle().(*ledger.View).Lines(key)
	if !slices.EqualFunc(open, settled, func(a, b *pb.Line) bool { return proto.Equal(a, b) }) {
		t.Errorf("the settlement turned %v into %v", open, settled)
	}
	equal(t, "lines in the next epoch", len(n.Open().Lines(key)), 0)
}

func TestAnUpgradedEpochHasTheLinesOfOrdersFromBeforeTheUpgrade(t *testing.T) {
	n, version := underRules1(t)
	host := n.NewHost("funded")
	key := protocol.Key(host.Public())
	order := func(id string, transfer *pb.Transfer) ledger.Result {
		n.Now++
		return n.Log(&pb.Command{Kind: &pb.Command_Order{Order: n.Operator.Order(&pb.Order{Id: id, Epoch: 1, Transfers: []*pb.Transfer{transfer}})}})[0]
	}
	wantRefusal(t, order("out", &pb.Transfer{Host: key[:], Debit: 2}), pb.Reason_REASON_UNFUNDED)
	accept(t, order("in", &pb.Transfer{Host: key[:], Name: host.Name, Credit: 5}))
	accept(t, order("in", &pb.Transfer{Host: key[:], Name: host.Name, Credit: 5}))
	accept(t, order("out", &pb.Transfer{Host: key[:], Debit: 2}))
	*version = protocol.Version5
	n.Upgrade(nil)
	accept(t, n.Order(&pb.Order{Id: "more", Transfers: []*pb.Transfer{{Host: key[:], Credit: 1}}}))

	var got []string
	for _, l := range n.Settle().(*ledger.View).Lines(key) {
		got = append(got, fmt.Sprint(l.GetName(), " ", l.GetOrder(), " ", l.GetTotal()))
	}
	if want := []string{"funded in 5", "funded out 3", "funded more 4"}; !slices.Equal(got, want) {
		t.Errorf("the lines are %q, not %q", got, want)
	}
}
