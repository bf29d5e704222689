package host

import (
	"context"
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Before rules 7, findings are read between one and two parts in findingsParts of the window before the deadline, when nearly all are made.
const findingsParts = 8

// confirmFindings runs in two engines each sample of the host's duties that keepers have found wrong.
// If one engine got it wrong too, that is then outvoted, so a bug that the trial missed misleads the host only once.
func (r *round) confirmFindings() {
	switch {
	case protocol.RulesOf(r.sealed) < protocol.Version7:
		r.confirmFromBriefs()
	case r.wasMisled():
		r.confirmFromRecord()
	}
}

// wasMisled waits until the host's account shows whether it has backed a wrong sample in this epoch. The next seal brings that at the latest.
func (r *round) wasMisled() bool {
	number := r.sealed.GetNumber()
	for v := r.host.view.Load(); v.standing.GetAccount().GetMisledEpoch() != number; v = r.host.view.Load() {
		if v.epoch.GetNumber() > number && v.epoch.GetSeal() != nil || !awaitEvent(r.host.life, v.superseded) {
			return false
		}
	}
	return true
}

// confirmFromRecord reads the settled epoch, since briefs have no finding for a second committee, nor one that came late.
func (r *round) confirmFromRecord() {
	ctx, cancel := context.WithTimeout(r.host.life, millis(r.params().GetValidationMs()))
	defer cancel()
	for batch := range slices.Chunk(r.listDuties(), protocol.MaxClaimants) {
		for i, record := range r.listClaimants(ctx, batch) {
			claim := record.GetClaim()
			if len(record.GetKey()) == len(protocol.Key{}) && isScore(claim.GetScore()) && wellFormed(claim.GetFinding()) {
				r.confirmFinding(ctx, batch[i].duty, &vote.Brief{Host: protocol.Key(record.GetKey()), Score: claim.GetScore()}, claim.GetFinding())
			}
		}
	}
}

// listClaimants returns the record of each duty's claimant, or nil if ctx ends first.
func (r *round) listClaimants(ctx context.Context, duties []openDuty) []*pb.HostRecord {
	request := &pb.ListHostsRequest{Epoch: r.sealed.GetNumber()}
	for _, d := range duties {
		request.Claims = append(request.Claims, d.claim())
	}
	for pause := newRetrier(); ctx.Err() == nil; {
		answer, err := r.host.config.API.ListHosts(ctx, request)
		if err == nil {
			return answer.GetHosts()[:min(len(answer.GetHosts()), len(duties))]
		}
		pause.wait(ctx, r.log, "find the sample that misled this host", err)
	}
	return nil
}

// confirmFromBriefs serves the rules under which no account shows wrong votes.
func (r *round) confirmFromBriefs() {
	part := millis(r.params().GetValidationMs() / findingsParts)
	if r.number != protocol.FirstRound || !wake.Sleep(r.ctx, r.timeLeft()-part-rand.N(part), nil) || r.hasUnchecked() {
		return
	}
	for batch := range slices.Chunk(r.listDuties(), maxBriefs) {
		got, _, _ := r.askBriefs(batch, 0, nil, nil) // the next epoch gives another chance
		for i, b := range got {
			if b.finding != nil {
				r.confirmFinding(r.ctx, batch[i].duty, b.brief, b.finding)
			}
		}
	}
}

func (r *round) confirmFinding(ctx context.Context, slots duty, claim *vote.Brief, finding *pb.Finding) {
	sample := vote.Only(int(finding.GetSample()))
	if !slices.ContainsFunc(slots, func(p committee.Place) bool { return !r.rules.Checks(p.Slot, sample).Empty() }) {
		return
	}
	core := r.host.config.Pool.lease()
	defer core.release()
	if core.hold(ctx) == nil {
		check := vote.Check{Host: claim.Host, Score: claim.Score, Samples: sample, Doubted: sample, Into: new(vote.Outputs)}
		_ = r.checker.Run(ctx, []vote.Check{check}) // a sample with no result outvotes nothing
	}
}
