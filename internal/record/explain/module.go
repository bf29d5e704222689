package explain

import (
	"context"
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
)

// moduleFailure says whether the epoch's module is why a claim has no opening. The record
// cannot tell, as keepers refuse such an opening, so it runs the claim's samples itself.
func moduleFailure(ctx context.Context, api API, epoch *pb.Epoch, host *pb.HostRecord) ([]string, error) {
	c, params := host.GetClaim(), epoch.GetParams()
	if c == nil || c.GetOpenedAt() != 0 || !puzzle.IsModule(params.GetPuzzle()) {
		return nil, nil
	}
	module, err := load.Module(ctx, params.GetPuzzle(), api.Module)
	if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
		return []string{"The epoch's module may have failed on one of its samples. Keepers no longer serve that module, so this was not tried."}, nil
	}
	if err != nil {
		return nil, err
	}
	job := puzzle.NewJob(protocol.NetworkID(api.Network()), epoch.GetNumber(), epoch.GetChallenge(), host.GetKey())
	for sample, unit := range puzzle.Pick(epoch.GetSeal().GetId(), host.GetKey(), c.GetScore()) {
		result, err := module.Run(ctx, job, unit, params.GetCost())
		if err != nil {
			return nil, err
		}
		if puzzle.Failed(result.Output[:]) {
			const reason = "The epoch's module fails on sample %d, which is unit %d, so no honest host could open this claim. That is for the operator to mend."
			return []string{fmt.Sprintf(reason, sample, unit)}, nil
		}
	}
	return []string{"The epoch's module fails on none of its samples, so that is not why it has no opening."}, nil
}
