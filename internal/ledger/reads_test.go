package ledger_test

import (
	"encoding/base64"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAListingShowsNoPartOfAnOrderAndHoldsNoneUp(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score}})
	order, before := &pb.Order{Id: "both"}, n.AccountOf(n.Hosts[0].Public()).GetBalance()
	for _, h := range n.Hosts {
		order.Transfers = append(order.Transfers, &pb.Transfer{Host: h.Public(), Credit: 7})
	}
	var credits []uint64
	for account := range n.Open().Validators(bank.Range{}) {
		if credits = append(credits, account.GetBalance()-before); len(credits) > 1 {
			continue
		}
		applied := make(chan ledger.Result, 1)
		go func() { applied <- n.Order(order) }()
		select {
		case result := <-applied:
			accept(t, result)
		case <-time.After(time.Minute):
			t.Fatal("an order waits for a reader")
		}
	}
	if len(credits) != 2 || credits[0] != credits[1] {
		t.Errorf("of an order that credits each host with 7, one listing shows %v", credits)
	}
}

func TestNoOrderIsLoggedThatGivesANameWhichReadsAsAnother(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score}})
	key := protocol.Key{1}
	for name, refused := range map[string]bool{
		base64.StdEncoding.EncodeToString(n.Hosts[0].Public()): true, "Zoe\u0308": true, "\x20lab": true, "lab\u00a0": true, "Zo\u00eb": false,
	} {
		order := &pb.Order{Id: "name", Epoch: 1, SeenIndex: n.Open().Index(), Transfers: []*pb.Transfer{{Host: key[:], Name: name, Credit: 1}}}
		err := n.Open().Preview(&pb.Command{Kind: &pb.Command_Order{Order: order}}).Err
		equal(t, name+" is malformed", pb.ReasonOf(err) == pb.Reason_REASON_MALFORMED, refused)
	}
}
