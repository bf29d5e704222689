package behaviour

import (
	"context"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var errShutOut = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the scenario shuts this host out")

// shutOut is the line of an honest host whose posts reach no keeper in its
// group's epochs, as in a flood. The host still reads the record, and keeps trying.
type shutOut struct {
	Line
	group *scenario.Group
}

func (s shutOut) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	if s.group.Behaviour == scenario.CannotClaim && s.group.Active(r.GetClaim().GetEpoch()) {
		return nil, errShutOut
	}
	return s.Line.PostClaim(ctx, r)
}

func (s shutOut) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	if s.group.Active(r.GetOpening().GetEpoch()) {
		return nil, errShutOut
	}
	return s.Line.PostOpening(ctx, r)
}

func (s shutOut) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	if s.group.Active(r.GetBallot().GetEpoch()) {
		return nil, errShutOut
	}
	return s.Line.PostBallot(ctx, r)
}
