package client

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// PostGoodbye takes a key out of the weight table when the open epoch settles.
func (c *Client) PostGoodbye(ctx context.Context, r *pb.PostGoodbyeRequest) (*pb.PostGoodbyeResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.PostGoodbyeResponse, error) {
		return e.unary().PostGoodbye(ctx, r)
	})
}
