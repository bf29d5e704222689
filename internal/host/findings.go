package host

import (
	"context"
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Before rules 7, findings are read between one and two parts in findingsParts of the window before the deadline, when nearly all are made.
const findingsParts = 8

// confirmFindings runs in two engines each sample of the host's duties that keepers have found wrong, under the rules in which no account
// shows wrong votes. If one engine got it wrong too, that is then outvoted, so a bug that the trial missed misleads the host only once.
func (r *round) confirmFindings() {
	part := millis(r.params().GetValidationMs() / findingsParts)
	if r.number != protocol.FirstRound || !wake.Sleep(r.ctx, r.timeLeft()-part-rand.N(part), nil) || r.hasUnchecked() {
		return
	}
	for batch := range slices.Chunk(listDuties(r.rules, r.sealed, r.seat), maxBriefs) {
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
	if !slots.checks(r.rules, sample) {
		return
	}
	core := r.host.config.Pool.lease()
	defer core.release()
	if core.hold(ctx) == nil {
		check := vote.Check{Host: claim.Host, Score: claim.Score, Samples: sample, Doubted: sample, Into: new(vote.Outputs)}
		_ = r.checker.Run(ctx, []vote.Check{check}) // a sample with no result outvotes nothing
	}
}
