package behaviour

import (
	"context"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// unseated tells its host that it has no seat in the epochs in which it is silent or offline, so that it does no duty.
type unseated struct {
	Line
	player Player
}

func (u unseated) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	response, err := u.Line.Watch(ctx, r)
	b := u.player.Behaviour(response.GetEpoch().GetNumber())
	if response.GetStanding() != nil && (b == scenario.Silent || b == scenario.Offline) {
		response.Standing.Seat = nil
	}
	return response, err
}
