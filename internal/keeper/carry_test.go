package keeper_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAnOrderNeedsAWayToOnlyOneKeeper(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 5})
	narrow := get(client.New(c.Network, client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != c.Network.GetKeepers()[2].GetAddress() {
			return nil, errors.New("no route")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})).Wary()
	defer narrow.Close()
	host := c.Hosts[0].Public()
	for id, transfer := range map[string]*pb.Transfer{"credit": {Host: host, Credit: 1}, "debit": {Host: host, Debit: 1}} {
		seen := get(narrow.GetSettings(t.Context(), new(pb.GetSettingsRequest))).GetIndex()
		order := c.Operator.Order(&pb.Order{Id: id, Epoch: 1, SeenIndex: seen, Transfers: []*pb.Transfer{transfer}})
		if _, err := narrow.PostOrder(t.Context(), &pb.PostOrderRequest{Order: order}); err != nil {
			t.Errorf("the %s gives %v", id, err)
		}
	}
	if accounts := get(narrow.WeightedAccounts(t.Context())); len(accounts) != len(c.Hosts) {
		t.Errorf("it lists %d accounts", len(accounts))
	}
	if open := get(narrow.Watch(t.Context(), new(pb.WatchRequest))).GetEpoch(); open.GetNumber() != 1 {
		t.Errorf("the open epoch is %v", open)
	}
}

// Each copy would be decoded and checked, by a keeper that has also checked it in the log.
func TestALargeCreditIsSentOnce(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	order := &pb.Order{Id: "large", Epoch: 1}
	for range 1000 {
		order.Transfers = append(order.Transfers, &pb.Transfer{Host: c.Hosts[0].Public(), Credit: 1})
	}
	var copies atomic.Int32
	counted := c.Client.Share(client.Options{Patience: time.Minute, Observe: func(a client.Attempt) {
		if post, _ := a.Request.(*pb.PostOrderRequest); len(post.GetOrder().GetTransfers()) > 0 {
			copies.Add(1)
		}
	}})
	get(counted.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(order)}))
	if copies.Load() != 1 {
		t.Errorf("its rows were sent %d times", copies.Load())
	}

	for id, content := range map[string][]byte{"large": make([]byte, 32), "other": protocol.OrderContentHash(order), "": nil} {
		recall := &pb.PostOrderRequest{Recall: &pb.OrderRecall{Id: id, ContentHash: content}}
		wantReason(t, pb.Reason_REASON_NOT_FOUND, failure(c.Client.PatientlyAt(2).PostOrder(t.Context(), recall)))
	}
}
