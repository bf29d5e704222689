package promise

import (
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// nothingStaysOpen checks P9: every epoch settles before the next one begins,
// and by then each claim has a verdict, and a resolution if and only if it was
// undecided.
func nothingStaysOpen(r *run, result *Result) {
	var settledAt int64
	for rec := range r.settled(result) {
		if rec.summary.GetWorkAt() < settledAt {
			result.broken(rec.Number, "it began before the epoch before it was settled")
		}
		settledAt = rec.summary.GetSettledAt()
		for _, h := range rec.claims {
			result.Checked++
			c := h.GetClaim()
			switch closing := history.Closing(c); {
			case closing == nil || closing.GetStamp() > settledAt:
				result.broken(rec.Number, "the claim of %s was still open at the settlement", r.label(h.GetKey()))
			case c.GetResolution() != nil && c.GetVerdict().GetOutcome() != pb.Outcome_OUTCOME_UNDECIDED:
				result.broken(rec.Number, "the claim of %s has a resolution, but was not undecided", r.label(h.GetKey()))
			case c.GetAcceptance() != nil && (!history.Accepted(c) || closing.GetSeq() < c.GetAcceptance().GetSeq()):
				result.broken(rec.Number, "the claim of %s was accepted, and did not go on to pass or be upheld", r.label(h.GetKey()))
			case closing.GetSeq() < c.GetVerdict().GetSeq():
				result.broken(rec.Number, "the claim of %s was resolved before its verdict", r.label(h.GetKey()))
			}
		}
	}
}
