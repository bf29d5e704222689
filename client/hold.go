package client

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A hold is the operator's brake, so it and its release work while only one keeper serves.
// The others are asked all the same, and those that cannot serve still give a status that must bear that keeper out.

// GetSettingsForHold is GetSettings for a caller that signs nothing but a hold or a release.
func (c *Client) GetSettingsForHold(ctx context.Context) (*pb.GetSettingsResponse, error) {
	type answer = *pb.GetSettingsResponse
	alone := func(ctx context.Context, said opinion[answer]) bool {
		return said.err == nil && c.nobodyDenies(ctx, said.keeper, func(s *pb.GetStatusResponse) bool {
			return s.GetApplied() >= said.answer.GetIndex() && s.GetEpoch().GetNumber() >= said.answer.GetEpoch().GetNumber()
		})
	}
	return confirmUnless(ctx, c, asking((*Client).GetSettings, new(pb.GetSettingsRequest)), need{}, waiver[answer]{alone: alone})
}

// onlyHolds reports whether an order consists of a hold or a release, and nothing else.
func onlyHolds(o *pb.Order) bool {
	return o != nil && o.HoldEpoch != nil && proto.Equal(o, &pb.Order{
		HoldEpoch: new(o.GetHoldEpoch()), Id: o.GetId(), Epoch: o.GetEpoch(), SeenIndex: o.GetSeenIndex(), Signer: o.GetSigner(), Signature: o.GetSignature(),
	})
}

// nobodyDenies reports whether the status of some other keeper bears one keeper out, or else none of them gives any.
func (c *Client) nobodyDenies(ctx context.Context, keeper uint64, bearsOut func(*pb.GetStatusResponse) bool) bool {
	statuses := c.statusesOfOthers(ctx, keeper)
	if len(statuses) > 0 || ctx.Err() != nil {
		return slices.ContainsFunc(statuses, bearsOut)
	}
	c.noteUnconfirmed(keeper)
	return true
}

// statusesOfOthers returns those that all keepers but one give in time.
func (c *Client) statusesOfOthers(ctx context.Context, keeper uint64) []*pb.GetStatusResponse {
	var statuses []*pb.GetStatusResponse
	for _, r := range report(ctx, protocol.KeepersNotIn(c.Keepers(), []*pb.Keeper{{Id: keeper}}), loneWait, c.Via) {
		if r.GetStatus() != nil {
			statuses = append(statuses, r.GetStatus())
		}
	}
	return statuses
}
