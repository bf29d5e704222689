package ledger_test

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestKnownIssueListShowsPartOfOrder(t *testing.T) {
	// A listing that holds orders back ends this wait, and not the order.
	const patience = time.Minute
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score}})
	order, before := &pb.Order{Id: "both"}, n.AccountOf(n.Hosts[0].Public()).GetBalance()
	for _, h := range n.Hosts {
		order.Transfers = append(order.Transfers, &pb.Transfer{Host: h.Public(), Credit: 7})
	}
	var credits []uint64
	var result ledger.Result
	applied := make(chan struct{})
	for account := range n.Open().Validators(protocol.Key{}) {
		credits = append(credits, account.GetBalance()-before)
		if len(credits) > 1 {
			continue
		}
		go func() {
			defer close(applied)
			result = n.Order(order)
		}()
		select {
		case <-applied:
		case <-time.After(patience):
		}
	}
	<-applied
	accept(t, result)
	knownbug.Want(t, credits[0] == credits[1], "of an order that credits each host with 7, one listing shows %v", credits)
}
