package client

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// Vouch passes on the operator's word for one keeper's disk. [Client.At] chooses the keeper.
func (c *Client) Vouch(ctx context.Context, r *pb.VouchRequest) (*pb.VouchResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.VouchResponse, error) {
		return assayv1connect.NewAdminServiceClient(e, "https://"+e.address).Vouch(ctx, r)
	})
}
