package client

import (
	"context"

	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// GetStatus returns one keeper's own view, with or without a quorum. [Client.At] chooses the keeper.
func (c *Client) GetStatus(ctx context.Context, r *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetStatusResponse, error) {
		response, err := e.unary().GetStatus(ctx, r)
		c.cluster.learn(response.GetRoster())
		c.cluster.noteChanging(union(response.GetLeaving(), response.GetOrdered().GetKeepers()))
		return response, err
	})
}

// GetEpoch returns an epoch's phase, times and counts. Epoch 0 is the open one.
func (c *Client) GetEpoch(ctx context.Context, r *pb.GetEpochRequest) (*pb.GetEpochResponse, error) {
	return callUnary(ctx, c, r, envelope.Caller.GetEpoch)
}

// GetAccount returns a host's funds and weight.
func (c *Client) GetAccount(ctx context.Context, r *pb.GetAccountRequest) (*pb.GetAccountResponse, error) {
	return callUnary(ctx, c, r, envelope.Caller.GetAccount)
}

// GetAccounts is GetAccount for up to [protocol.MaxAccounts] hosts, which must all have an account.
func (c *Client) GetAccounts(ctx context.Context, r *pb.GetAccountsRequest) (*pb.GetAccountsResponse, error) {
	return callUnary(ctx, c, r, envelope.Caller.GetAccounts)
}

// GetVerdict returns a claim's acceptance, verdict and resolution. An absent one is confirmed by a quorum.
func (c *Client) GetVerdict(ctx context.Context, r *pb.GetVerdictRequest) (*pb.GetVerdictResponse, error) {
	return callUnary(ctx, c, r, envelope.Caller.GetVerdict)
}

// GetCommittee returns who sits on a claim's committee, and how each slot voted.
func (c *Client) GetCommittee(ctx context.Context, r *pb.GetCommitteeRequest) (*pb.GetCommitteeResponse, error) {
	return callUnary(ctx, c, r, envelope.Caller.GetCommittee)
}

// GetHost returns a host's whole part in a sealed epoch.
func (c *Client) GetHost(ctx context.Context, r *pb.GetHostRequest) (*pb.GetHostResponse, error) {
	return callUnary(ctx, c, r, envelope.Caller.GetHost)
}

// ListHosts returns one page of a sealed epoch's hosts. [Client.Hosts] returns all.
func (c *Client) ListHosts(ctx context.Context, r *pb.ListHostsRequest) (*pb.ListHostsResponse, error) {
	return callUnary(ctx, c, r, envelope.Caller.ListHosts)
}

// ListHistory returns one page of a host's epochs. [Client.History] returns all.
func (c *Client) ListHistory(ctx context.Context, r *pb.ListHistoryRequest) (*pb.ListHistoryResponse, error) {
	return callUnary(ctx, c, r, envelope.Caller.ListHistory)
}
