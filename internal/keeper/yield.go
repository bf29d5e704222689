package keeper

import (
	"context"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// yield holds back a newcomer's opening during a flood, until known hosts have
// their verdicts. Each opening sets 128 validators to work, so going last in
// this keeper's queues is not enough. Hosts cannot prolong the wait: it ends at
// a fixed time after the seed.
func (k *Keeper) yield(ctx context.Context, p *post) error {
	for p.command.GetOpening() != nil {
		judged, epoch := k.events.knownJudged.wait(), k.announced.Load().epoch
		leftMs := epoch.GetSeedAt() + protocol.HeadStartMs(epoch.GetParams()) - k.replica.Now()
		if !protocol.Flooded(epoch.GetSeal()) || knownJudged(epoch) || leftMs <= 0 {
			break
		}
		if _, err := k.await(ctx, judged, time.After(waitOf(leftMs))); err != nil {
			return err
		}
	}
	return nil
}

// knownJudged reports whether all but the stragglers among known hosts have a verdict.
func knownJudged(epoch *pb.Epoch) bool {
	const stragglerShare = 200
	known := epoch.GetSeal().GetKnownClaims()
	return epoch.GetCounts().GetKnownVerdicts() >= known-known/stragglerShare
}
