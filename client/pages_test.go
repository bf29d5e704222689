package client_test

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// listAround lists one account a page, and does something once after the first.
func listAround(t *testing.T, c *keepertest.Cluster, which *pb.ListAccountsRequest, between func()) *pb.ListAccountsResponse {
	t.Helper()
	reader := c.Client.Share(client.Options{Observe: func(a client.Attempt) {
		if _, isPage := a.Response.(*pb.ListAccountsResponse); isPage && between != nil {
			between()
			between = nil
		}
	}})
	which.PageSize = 1
	all, err := reader.AllAccounts(t.Context(), which)
	if err != nil || between != nil {
		t.Fatalf("the list is %v (%v)", all, err)
	}
	return all
}

func TestAllPagesOfAListShowTheSameOrdersAndSettlements(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	payOut := func() {
		order := &pb.Order{Id: "payout", Epoch: c.Epoch().GetNumber(), Earnings: true}
		earners, _ := c.Client.Accounts(t.Context(), &pb.ListAccountsRequest{WithEarnings: true})
		for _, a := range earners {
			order.Transfers = append(order.Transfers, &pb.Transfer{Host: a.GetKey(), Debit: a.GetEarnings()})
		}
		if _, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(order)}); err != nil {
			t.Error(err)
		}
	}
	for _, between := range []func(){func() { c.Play() }, payOut} {
		listed := listAround(t, c, &pb.ListAccountsRequest{WithEarnings: true}, between).GetAccounts()
		for _, a := range listed {
			if len(listed) != len(c.Hosts) || a.GetEarnings() != listed[0].GetEarnings() {
				t.Fatalf("equal hosts are listed as %v", listed)
			}
		}
	}
	if left, err := c.Client.Accounts(t.Context(), &pb.ListAccountsRequest{WithEarnings: true}); len(left) > 0 || err != nil {
		t.Errorf("after the payout, the list is %v (%v)", left, err)
	}
}

func TestAnOwnerAndItsMachinesAreListedAsOfTheSameOrders(t *testing.T) {
	t.Parallel()
	const machines = 6
	c := keepertest.New(t, keepertest.Options{Newcomers: 1})
	acme, nonce := c.Hosts[len(c.Hosts)-1], uint64(0)
	give := func(order *pb.OwnerOrder) {
		nonce++
		now, _ := c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest))
		order.Nonce, order.Epoch, order.SeenIndex = nonce, 1, now.GetIndex()
		if _, err := owner.Send(t.Context(), c.Client, acme.OwnerOrder(order)); err != nil {
			t.Error(err)
		}
	}
	adopt := func(name string) []byte {
		h := c.NewHost(name)
		consent := c.Operator.Approve(h.Consent(&pb.Consent{Epoch: 1, Owner: acme.Public()}))
		give(&pb.OwnerOrder{Machine: h.Public(), Consent: consent, Allowance: new(uint64(10))})
		return h.Public()
	}
	var keys [][]byte
	for _, name := range "abcdef" {
		keys = append(keys, adopt(string(name)))
	}
	before, err := owner.Account(t.Context(), c.Client, acme.Name)
	all := listAround(t, c, &pb.ListAccountsRequest{Owner: acme.Name}, func() {
		for i, key := range keys {
			give(&pb.OwnerOrder{Machine: key, Allowance: new(uint64(20))})
			adopt(string(rune('A' + i)))
		}
	})
	if held := owner.Sum(all.GetAccounts()...).Held; len(all.GetAccounts()) != machines || held != 10*machines || protocol.Total(all.GetOwner()) != protocol.Total(before) {
		t.Errorf("the owner was {%v} (%v), and the list is %v", before, err, all)
	}
}

func TestAPageSearchesOnlySomeOfManyAccounts(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Newcomers: 4200})
	pages := 0
	reader := c.Client.Share(client.Options{Observe: func(a client.Attempt) {
		if _, isPage := a.Response.(*pb.ListAccountsResponse); isPage {
			pages++
		}
	}})
	if earners, err := reader.Accounts(t.Context(), &pb.ListAccountsRequest{WithEarnings: true}); err != nil || len(earners) > 0 || pages != 2 {
		t.Errorf("with no earner among thousands, %d pages list %v (%v)", pages, earners, err)
	}
	if all, err := c.Client.WeightedAccounts(t.Context()); err != nil || len(all) != 4 {
		t.Errorf("of 4 accounts with weight, %d are listed (%v)", len(all), err)
	}
}

// The orders stand for those that pass while a page crosses a slow link.
func TestBulkOrdersDoNotRestartASlowList(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Newcomers: 1000})
	var rows []*pb.Transfer
	for _, h := range c.Hosts {
		rows = append(rows, &pb.Transfer{Host: h.Public(), Credit: 1})
	}
	before := listAround(t, c, new(pb.ListAccountsRequest), func() {}).GetAccounts()[0]
	listed := listAround(t, c, new(pb.ListAccountsRequest), func() {
		for i := range 60 {
			order := c.Operator.Order(&pb.Order{Id: fmt.Sprint("bulk-", i), Epoch: 1, Transfers: rows})
			if _, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: order}); err != nil {
				t.Error(err)
			}
		}
	}).GetAccounts()[0]
	later := listed.GetBalance() - before.GetBalance()
	if later != 0 {
		t.Errorf("the list began again, and so shows %d credits that followed its first page", later)
	}
}
