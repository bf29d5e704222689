package client

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

func (e *endpoint) operator() assayv1connect.OperatorServiceClient {
	service := assayv1connect.NewOperatorServiceClient(e, "https://"+e.address)
	if e.relay {
		return relayedOperator{askKeeper, plainOperator{service}}
	}
	return service
}

// GetSettings returns the roster, the open epoch and the next epoch's settings, confirmed by a quorum.
func (c *Client) GetSettings(ctx context.Context, r *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetSettingsResponse, error) {
		response, err := e.operator().GetSettings(ctx, r)
		c.cluster.learn(response.GetRoster())
		return response, err
	})
}

// Reshare returns one keeper's deal for the next roster. [Client.At] chooses the keeper.
func (c *Client) Reshare(ctx context.Context, r *pb.ReshareRequest) (*pb.ReshareResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.ReshareResponse, error) {
		return e.operator().Reshare(ctx, r)
	})
}

// Prepare gives one keeper the deals for the next roster. [Client.At] chooses the keeper.
func (c *Client) Prepare(ctx context.Context, r *pb.PrepareRequest) (*pb.PrepareResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.PrepareResponse, error) {
		return e.operator().Prepare(ctx, r)
	})
}

// GetCertificate returns one keeper's TLS certificate. [Client.At] chooses the keeper.
func (c *Client) GetCertificate(ctx context.Context, r *pb.GetCertificateRequest) (*pb.GetCertificateResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetCertificateResponse, error) {
		return e.operator().GetCertificate(ctx, r)
	})
}

// Renew replaces one keeper's TLS certificate. [Client.At] chooses the keeper.
func (c *Client) Renew(ctx context.Context, r *pb.RenewRequest) (*pb.RenewResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.RenewResponse, error) {
		return e.operator().Renew(ctx, r)
	})
}
