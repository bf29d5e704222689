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
	var outputs []byte
	var example string
	for sample, unit := range puzzle.Pick(epoch.GetSeal().GetId(), host.GetKey(), c.GetScore()) {
		result, err := module.Run(ctx, job, unit, params.GetCost())
		if err != nil {
			return nil, err
		}
		outputs = append(outputs, result.Output[:protocol.Layout(epoch).OutputSize()]...)
		if example == "" && puzzle.Failed(result.Output[:]) {
			example = fmt.Sprintf("sample %d, which is unit %d", sample, unit)
		}
	}
	switch failed := protocol.FailedSamples(epoch, outputs); {
	case failed > protocol.MostFailedSamples(epoch):
		const reason = "The epoch's module fails on %s, and on %d in all, so no honest host could open this claim. That is for the operator to mend."
		return []string{fmt.Sprintf(reason, example, failed)}, nil
	case failed > 0:
		return []string{fmt.Sprintf("The epoch's module fails on %d of its samples. That is too few to be why it has no opening.", failed)}, nil
	}
	return []string{"The epoch's module fails on none of its samples, so that is not why it has no opening."}, nil
}
