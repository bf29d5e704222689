package promise

import (
	"bytes"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// noCommitteeBeforeSeal checks P6. The seed is the keepers' signature over the
// final snapshot, so the true committees could not be known before it was
// frozen. No keeper served any other committee, or served one while the record
// still said "not sealed".
func noCommitteeBeforeSeal(r *run, result *Result) {
	early := 0
	for rec := range r.settled(result) {
		checkSeed(r, rec, result)
		for _, o := range rec.Observers {
			early += checkProbes(rec, o, result)
			for _, e := range o.EpochReads {
				seen := e.GetEpochRead().GetSummary()
				result.Checked++
				if seen.GetSeal() != nil && seen.GetPhase() < pb.Phase_PHASE_VALIDATION {
					result.broken(rec.Number, "keeper %d showed a seal in %v", e.GetKeeper(), seen.GetPhase())
				}
			}
		}
	}
	checkWorkStaysOver(r, result)
	if early == 0 && !r.Terms.GetSimulated() {
		result.unproven("no keeper was seen to refuse a committee ahead of a seal")
	}
}

// checkWorkStaysOver requires that no quorum confirms a work phase after a committee of its epoch was served.
func checkWorkStaysOver(r *run, result *Result) {
	r.epochReads(func(c history.Exchange) uint64 {
		request, _ := c.Request.(*pb.GetCommitteeRequest)
		return request.GetEpoch()
	}, func(_ history.Exchange, read *pb.Epoch, lastSealed uint64) {
		if read.GetPhase() <= pb.Phase_PHASE_WORK && (read.GetNumber() <= lastSealed || read.GetSeal() != nil) {
			result.broken(read.GetNumber(), "it had committees in %v", read.GetPhase())
		}
	})
}

func checkSeed(r *run, rec *record, result *Result) {
	e, seal := rec.summary, rec.summary.GetSeal()
	message := protocol.BeaconMessage(r.network, &pb.Share{
		Epoch: rec.Number, Attempt: seal.GetAttempt(), Purpose: pb.Purpose_PURPOSE_SEED,
		StateHash: protocol.SnapshotHash(r.network, seal),
	})
	result.Checked++
	if !r.Terms.GetSimulated() && beacon.Verify(r.Network.GetGroupKey(), message, seal.GetSeed()) != nil {
		result.broken(rec.Number, "the seed is not the keepers' signature over the snapshot")
	}
	if e.GetSealedAt() < e.GetSealAt() || e.GetSeedAt() < e.GetSealedAt() {
		result.broken(rec.Number, "the seal was due at %d and made at %d, and the seed came at %d", e.GetSealAt(), e.GetSealedAt(), e.GetSeedAt())
	}
}

// checkProbes returns how many requests were refused as too early.
func checkProbes(rec *record, o *history.Observed, result *Result) (early int) {
	var firstServed, lastRefused *history.Event
	for _, e := range o.CommitteeReads {
		switch {
		case e.OK():
			if !bytes.Equal(e.GetCommitteeRead().GetSealId(), rec.summary.GetSeal().GetId()) {
				result.broken(rec.Number, "keeper %d served a committee that does not come from the seal", e.GetKeeper())
			}
			if firstServed == nil || e.EndUs() < firstServed.EndUs() {
				firstServed = e
			}
		case e.GetRefusal() == pb.Reason_REASON_NOT_SEALED:
			early++
			if lastRefused == nil || e.GetAtUs() > lastRefused.GetAtUs() {
				lastRefused = e
			}
		default:
			continue
		}
		result.Checked++
	}
	if firstServed != nil && lastRefused != nil && firstServed.EndUs() < lastRefused.GetAtUs() {
		result.broken(rec.Number, "keeper %d served a committee, and %d ms later keeper %d said that the epoch was not sealed",
			firstServed.GetKeeper(), (lastRefused.GetAtUs()-firstServed.EndUs())/1000, lastRefused.GetKeeper())
	}
	return early
}
