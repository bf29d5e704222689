package host

import (
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/vote"
)

// Findings are read between one and two parts in findingsParts of the window before the deadline, when nearly all are made.
const findingsParts = 8

// confirmFindings runs in two engines each sample of the host's duties that keepers have found wrong.
// If one engine got it wrong too, that is then outvoted, so a bug that the trial missed costs pay only once.
func (r *round) confirmFindings(duties []duty) {
	part := millis(r.params().GetValidationMs() / findingsParts)
	if !wake.Sleep(r.ctx, r.timeLeft()-part-rand.N(part), nil) || r.hasUnchecked() {
		return
	}
	for batch := range slices.Chunk(duties, maxBriefs) {
		got, _ := r.askBriefs(batch, 0, nil) // the next epoch gives another chance
		for i := range got.tasks {
			r.confirmFinding(&got.tasks[i])
		}
	}
}

func (r *round) confirmFinding(t *task) {
	checksIt := func(p committee.Place) bool { return !r.rules.Checks(p.Slot, t.Listed).Within(t.Samples).Empty() }
	if t.Finding == nil || !slices.ContainsFunc(t.slots, checksIt) {
		return
	}
	core := r.host.config.Pool.lease()
	defer core.release()
	if core.hold(r.ctx) == nil {
		check := vote.Check{Host: t.Host, Score: t.Score, Samples: t.Samples, Doubted: t.Samples, Into: new(vote.Outputs)}
		_ = r.checker.Run(r.ctx, []vote.Check{check}) // a sample with no result outvotes nothing
	}
}

// refute takes a task whose sample is right here, though it was found wrong. That is one keeper's word, so the duty is asked for again,
// which another keeper answers. If the finding is true, the fault is this machine's, and it never votes. The caller holds the lock.
func (r *round) refute(t *task) {
	r.pending = append(r.pending, t.slots)
	if !slices.Contains(r.refuted, t.Claim) {
		r.refuted = append(r.refuted, t.Claim)
		r.counters.CheckErrors.Add(1)
		r.log.Warn("a sample that the keepers found wrong is right here", "claim", t.Claim, "advice", adviceDisagree)
	}
}
