package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/paging"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// pageSize is large enough that round trips do not set the pace.
	pageSize = 1000
	// listingTries bounds how often a list of accounts is begun, in case epochs are shorter than it takes.
	listingTries = 10
)

// Hosts yields every host of a sealed epoch in order of key. Epoch 0 is the one
// that is open at the first page. An error ends it.
func (c *Client) Hosts(ctx context.Context, epoch uint64) iter.Seq2[*pb.HostRecord, error] {
	return paging.Items((*pb.ListHostsResponse).GetHosts, func(token string) (*pb.ListHostsResponse, error) {
		answer, err := c.ListHosts(ctx, &pb.ListHostsRequest{Epoch: epoch, PageSize: pageSize, PageToken: token})
		if hosts := answer.GetHosts(); epoch == 0 && len(hosts) > 0 {
			epoch = hosts[0].GetEpoch()
		}
		return answer, err
	})
}

// Claimants yields the host that made each of some claims of a sealed epoch. An error ends it.
func (c *Client) Claimants(ctx context.Context, epoch uint64, claims []uint32) iter.Seq2[*pb.HostRecord, error] {
	return func(yield func(*pb.HostRecord, error) bool) {
		for some := range slices.Chunk(claims, protocol.MaxClaimants) {
			answer, err := c.ListHosts(ctx, &pb.ListHostsRequest{Epoch: epoch, Claims: some})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, record := range answer.GetHosts() {
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}

// History yields a host's part in each epoch, newest first. An error ends it.
func (c *Client) History(ctx context.Context, host string) iter.Seq2[*pb.HostRecord, error] {
	return paging.Items((*pb.ListHistoryResponse).GetHosts, func(token string) (*pb.ListHistoryResponse, error) {
		page, err := c.ListHistory(ctx, &pb.ListHistoryRequest{Host: host, PageToken: token})
		if records := page.GetHosts(); len(records) > 0 {
			// A name may pass to another key between two pages.
			host = hex.EncodeToString(records[0].GetKey())
		}
		return page, err
	})
}

// WeightedAccounts returns the accounts that hold weight in the open epoch, in order of key.
func (c *Client) WeightedAccounts(ctx context.Context) ([]*pb.Account, error) {
	return c.Accounts(ctx, new(pb.ListAccountsRequest))
}

// Accounts returns all pages of the accounts that a request selects, in order of key. They show the same orders and settlements.
func (c *Client) Accounts(ctx context.Context, which *pb.ListAccountsRequest) ([]*pb.Account, error) {
	all, err := c.AllAccounts(ctx, which)
	return all.GetAccounts(), err
}

// Bans returns the accounts that have a ban, in order of key.
func (c *Client) Bans(ctx context.Context) ([]*pb.Account, error) {
	accounts, err := c.Accounts(ctx, &pb.ListAccountsRequest{WithBan: true})
	// A keeper of version 6 lists those with weight instead.
	return slices.DeleteFunc(accounts, func(a *pb.Account) bool { return a.GetBan() == nil }), err
}

// AllAccounts is Accounts with the owner, if the request names one.
// Two keepers have given each page alike. For a list of earnings, of addresses or of all accounts, one's word never does.
// It starts again if an epoch is settled meanwhile.
func (c *Client) AllAccounts(ctx context.Context, which *pb.ListAccountsRequest) (all *pb.ListAccountsResponse, err error) {
	if which.GetWithEarnings() || which.GetWithAddress() || which.GetAll() { // guard: agreed-earnings
		c = c.Wary()
	}
	for range listingTries {
		if all, err = c.listAccounts(ctx, which); pb.ReasonOf(err) != pb.Reason_REASON_TOO_LATE {
			break
		}
	}
	return all, err
}

func (c *Client) listAccounts(ctx context.Context, which *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error) {
	all := new(pb.ListAccountsResponse)
	get := func(token string) (*pb.ListAccountsResponse, error) {
		r := &pb.ListAccountsRequest{PageSize: pageSize}
		proto.Merge(r, which)
		r.PageToken = token
		page, err := call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.ListAccountsResponse, error) {
			if token != "" { // it names the entry
				return e.operator().ListAccounts(ctx, r)
			}
			return e.operator().ListAccounts(ctx, dated(ctx, r))
		})
		all.Owner, all.Books = page.GetOwner(), cmp.Or(all.GetBooks(), page.GetBooks())
		all.PayoutDelayMs, all.AsOf = page.GetPayoutDelayMs(), cmp.Or(all.GetAsOf(), page.GetAsOf())
		return page, err
	}
	for account, err := range paging.Items((*pb.ListAccountsResponse).GetAccounts, get) {
		if err != nil {
			return nil, err
		}
		all.Accounts = append(all.Accounts, account)
	}
	if which.GetAll() && !addsUp(all) {
		return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the keepers' accounts do not add up to their books; they may run a release that cannot list them all")
	}
	return all, nil
}

func addsUp(all *pb.ListAccountsResponse) bool {
	var held uint64
	for _, a := range all.GetAccounts() {
		held += protocol.Total(a)
	}
	return all.GetBooks() != nil && held == protocol.AllHeld(all.GetBooks().GetTotals())
}
