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
	judged, epoch := k.events.knownJudged.wait(), k.announced.Load().epoch
	if p.command.GetOpening() == nil || !protocol.Flooded(epoch.GetSeal()) || knownJudged(epoch) {
		return nil
	}
	leftMs := epoch.GetSeedAt() + protocol.HeadStartMs(epoch.GetParams()) - k.replica.Now()
	if leftMs <= 0 {
		return nil
	}
	_, err := k.await(ctx, judged, time.After(waitOf(leftMs)))
	return err
}

// knownJudged reports whether all but the stragglers among known hosts have a verdict.
func knownJudged(epoch *pb.Epoch) bool {
	const stragglerShare = 200
	known := epoch.GetSeal().GetKnownClaims()
	return epoch.GetCounts().GetKnownVerdicts() >= known-known/stragglerShare
}
