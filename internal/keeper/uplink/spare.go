package uplink

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// keepSpares takes a batch of spare copies. It answers none, and skips what is no claim.
func (s *Service) keepSpares(ctx context.Context, questions []*pb.Question) error {
	var claims []*pb.Claim
	for _, q := range questions {
		r := new(pb.PostClaimRequest)
		if q.GetProcedure() == api.NodeServicePostClaimProcedure && decodeRequest(q.GetRequest(), r) == nil {
			claims = append(claims, r.GetClaim())
		}
	}
	return s.Posts.KeepSpares(ctx, claims)
}
