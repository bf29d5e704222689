package operator

import (
	"context"
	"slices"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Earners returns the hosts and owners that have earnings, in order of key.
func Earners(ctx context.Context, c *client.Client) ([]*pb.Account, error) {
	listed, err := c.Accounts(ctx, &pb.ListAccountsRequest{WithEarnings: true})
	// What a machine has goes to its owner at the next settlement.
	return slices.DeleteFunc(listed, func(a *pb.Account) bool { return len(a.GetOwner()) > 0 }), err
}
