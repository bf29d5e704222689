package client

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ConfirmSettings is GetSettings for a caller that acts on the answer outside the record. Two keepers have given the same one.
func (c *Client) ConfirmSettings(ctx context.Context) (*pb.GetSettingsResponse, error) {
	return confirm(ctx, c, asking((*Client).GetSettings, new(pb.GetSettingsRequest)), need[*pb.GetSettingsResponse]{})
}
