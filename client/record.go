package client

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// GetStatus returns one keeper's own view, with or without a quorum. [Client.At] chooses the keeper.
func (c *Client) GetStatus(ctx context.Context, r *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetStatusResponse, error) {
		response, err := e.unary().GetStatus(ctx, r)
		c.cluster.learn(response.GetRoster())
		return response, err
	})
}

// GetEpoch returns an epoch's phase, times and counts. Epoch 0 is the open one.
func (c *Client) GetEpoch(ctx context.Context, r *pb.GetEpochRequest) (*pb.GetEpochResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetEpochResponse, error) {
		return e.unary().GetEpoch(ctx, r)
	})
}

// GetAccount returns a host's funds and weight.
func (c *Client) GetAccount(ctx context.Context, r *pb.GetAccountRequest) (*pb.GetAccountResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetAccountResponse, error) {
		return e.unary().GetAccount(ctx, r)
	})
}

// GetAccounts is GetAccount for up to [protocol.MaxAccounts] hosts, which must all have an account.
func (c *Client) GetAccounts(ctx context.Context, r *pb.GetAccountsRequest) (*pb.GetAccountsResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetAccountsResponse, error) {
		return e.unary().GetAccounts(ctx, r)
	})
}

// GetVerdict returns a claim's verdict and resolution. An absent one is confirmed by a quorum.
func (c *Client) GetVerdict(ctx context.Context, r *pb.GetVerdictRequest) (*pb.GetVerdictResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetVerdictResponse, error) {
		return e.unary().GetVerdict(ctx, r)
	})
}

// GetCommittee returns who sits on a claim's committee, and how each slot voted.
func (c *Client) GetCommittee(ctx context.Context, r *pb.GetCommitteeRequest) (*pb.GetCommitteeResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetCommitteeResponse, error) {
		return e.unary().GetCommittee(ctx, r)
	})
}

// GetHost returns a host's whole part in a sealed epoch.
func (c *Client) GetHost(ctx context.Context, r *pb.GetHostRequest) (*pb.GetHostResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetHostResponse, error) {
		return e.unary().GetHost(ctx, r)
	})
}

// ListHosts returns one page of a sealed epoch's hosts. [Client.Hosts] returns all.
func (c *Client) ListHosts(ctx context.Context, r *pb.ListHostsRequest) (*pb.ListHostsResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.ListHostsResponse, error) {
		return e.unary().ListHosts(ctx, r)
	})
}

// ListHistory returns one page of a host's epochs. [Client.History] returns all.
func (c *Client) ListHistory(ctx context.Context, r *pb.ListHistoryRequest) (*pb.ListHistoryResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.ListHistoryResponse, error) {
		return e.unary().ListHistory(ctx, r)
	})
}
