package client

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// WeightedAccounts returns the accounts that hold weight in the open epoch, in order of key.
func (c *Client) WeightedAccounts(ctx context.Context) ([]*pb.Account, error) {
	return c.Accounts(ctx, new(pb.ListAccountsRequest))
}

// Accounts returns all pages of the accounts that a request selects, in order of key.
func (c *Client) Accounts(ctx context.Context, which *pb.ListAccountsRequest) ([]*pb.Account, error) {
	var accounts []*pb.Account
	for token := ""; ; {
		r := &pb.ListAccountsRequest{PageSize: pageSize, PageToken: token, Owner: which.GetOwner(), WithEarnings: which.GetWithEarnings()}
		page, err := call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.ListAccountsResponse, error) {
			return e.operator().ListAccounts(ctx, r)
		})
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, page.GetAccounts()...)
		if token = page.GetNextPageToken(); token == "" {
			return accounts, nil
		}
	}
}
