package promise

import (
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// workClock works out where seal_at stood during the work phase.
type workClock struct {
	workAt, servedUntil int64
	seal                milestone
	// An outage that began before the challenge may earn grace if it ends after safeUntil. Its length is not
	// recounted, so seal.due is then only the least that seal_at can have been, and atLeast is set.
	safeUntil int64
	atLeast   bool
	// movedAt is the last stamp at which seal_at may have moved.
	movedAt int64
	// An outage adds no time if it ends at least spareMs before the seal. That is 0 before rules 6, when all do.
	spareMs int64
}

func newWorkClock(e *pb.Epoch, log *history.Log) workClock {
	workAt, workMs := e.GetWorkAt()-int64(e.GetToldAfterMs()), e.GetParams().GetWorkMs()
	earliestStart := log.Before.GetStamp()
	if earliestStart == 0 && len(log.Entries) > 0 {
		earliestStart = log.Entries[0].GetStamp() // a genesis has no time
	}
	if e.GetDueAt() == log.Before.GetDueAt() { // an order may change it
		earliestStart = max(earliestStart, e.GetDueAt())
	}
	w := workClock{workAt: workAt, servedUntil: workAt, seal: milestone{due: e.GetWorkAt() + workMs}, safeUntil: earliestStart + workMs}
	w.atLeast = workAt > w.safeUntil
	if protocol.RulesOf(e) >= protocol.Version6 {
		const leastSpareMs = 10_000
		w.spareMs = max(workMs/4, leastSpareMs)
	}
	if e.GetAttempt() > 0 {
		w.atLeast, w.seal.graceUsed = true, mostGraceMs // an earlier attempt may have used it up
	}
	return w
}

func (w *workClock) serve(s span, stamp int64) {
	if s.until <= w.servedUntil {
		return
	}
	if s.since > w.servedUntil || w.servedUntil == w.workAt {
		w.movedAt = stamp
	}
	spared := w.spareMs > 0 && w.servedUntil > w.workAt && w.seal.due-s.since >= w.spareMs
	if s.since > w.servedUntil && !spared {
		w.atLeast = w.atLeast || w.servedUntil == w.workAt && s.since > w.safeUntil
		w.seal.due += w.seal.makeUpFor(span{w.servedUntil, s.since}, w.workAt)
	}
	w.servedUntil = s.until
}

// sealThen returns the least and the most that seal_at can have been when a claim was logged. As a rule they are the same.
func (w *workClock) sealThen(at claimTime, finalSeal int64) (least, most int64) {
	switch {
	case at.stamp > w.movedAt:
		return finalSeal, finalSeal
	case w.atLeast:
		return at.sealAt, finalSeal
	}
	return at.sealAt, at.sealAt
}
