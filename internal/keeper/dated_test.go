package keeper_test

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// repeatable makes a look-up at keeper 1. It returns a check that keeper 2 gives the same as of that entry.
func repeatable[Q, R pb.Dated](t *testing.T, c *keepertest.Cluster, lookUp func(*client.Client, context.Context, Q) (R, error), request Q) func() {
	pb.SetAsOf(request, &pb.AsOf{Index: get(c.Client.PatientlyAt(1).GetSettings(t.Context(), new(pb.GetSettingsRequest))).GetIndex()})
	then := get(lookUp(c.Client.PatientlyAt(1), t.Context(), request))
	return func() {
		if again, err := lookUp(c.Client.PatientlyAt(2), t.Context(), request); !proto.Equal(again, then) {
			t.Errorf("%T: keeper 1 gave %v, and later keeper 2 gives %v (%v)", request, then, again, err)
		}
	}
}

func TestKeepersAnswerAlikeAsOfOneEntry(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const host = "host-0"
	c := keepertest.New(t, keepertest.Options{Keepers: 2})
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts[:2]...)
	checks := []func(){
		repeatable(t, c, (*client.Client).GetSettings, new(pb.GetSettingsRequest)),
		repeatable(t, c, (*client.Client).AllAccounts, new(pb.ListAccountsRequest)),
		repeatable(t, c, (*client.Client).GetEpoch, new(pb.GetEpochRequest)),
		repeatable(t, c, (*client.Client).GetAccount, &pb.GetAccountRequest{Host: host}),
		repeatable(t, c, (*client.Client).GetAccounts, &pb.GetAccountsRequest{Hosts: []string{host}}),
		repeatable(t, c, (*client.Client).GetVerdict, &pb.GetVerdictRequest{Host: host}),
		repeatable(t, c, (*client.Client).GetCommittee, &pb.GetCommitteeRequest{Host: host}),
		repeatable(t, c, (*client.Client).GetHost, &pb.GetHostRequest{Host: host}),
		repeatable(t, c, (*client.Client).ListHosts, new(pb.ListHostsRequest)),
		repeatable(t, c, (*client.Client).ListHistory, &pb.ListHistoryRequest{Host: host}),
		repeatable(t, c, (*client.Client).ListStatement, &pb.ListStatementRequest{Host: host}),
		repeatable(t, c, (*client.Client).ListFigures, &pb.ListFiguresRequest{Epochs: []uint64{0}}),
		repeatable(t, c, (*client.Client).ListOrders, new(pb.ListOrdersRequest)),
	}
	c.Open(e, c.Hosts[2:]...)
	c.Vote(e, c.Hosts[1])
	for i, h := range c.Hosts {
		credit := &pb.Order{Id: fmt.Sprint("credit-", i), Epoch: 1, Transfers: []*pb.Transfer{{Host: h.Public(), Credit: 1}}}
		get(c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(credit)}))
	}
	for _, check := range checks {
		check()
	}
	unnamed := &pb.ListStatementRequest{Host: "zed", AsOf: &pb.AsOf{Index: get(c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest))).GetIndex()}}
	naming := &pb.Order{Id: "naming", Epoch: 1, Transfers: []*pb.Transfer{{Host: c.NewHost("zed").Public(), Credit: 1, Name: "zed"}}}
	get(c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(naming)}))
	if got, err := c.Client.PatientlyAt(2).ListStatement(t.Context(), unnamed); pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
		t.Errorf("a later name has the statement %v (%v)", got, err)
	}
	if got, err := c.Client.At(2).GetEpoch(t.Context(), &pb.GetEpochRequest{AsOf: &pb.AsOf{Index: 1e6}}); !client.Retryable(err) {
		t.Errorf("an entry to come gives %v (%v)", got, err)
	}
}
