package promise

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// worth returns what a pace earns in full.
func (rec *record) worth(pace uint64) uint64 {
	params, peak := rec.summary.GetParams(), rec.summary.GetPeakPace()
	if rec.isTrial() {
		return 0
	}
	if params.GetRewardPool() == 0 || peak == 0 {
		return params.GetRewardPerUnit() * pace
	}
	return min(params.GetRewardPerUnit()*pace, ratio{params.GetRewardPool(), peak}.of(pace))
}

// inSameUnitsBefore returns the record of the epoch before, if that was seen and a pace meant the same in it.
func (r *run) inSameUnitsBefore(rec *record) *record {
	if rec.Number == 1 {
		return nil
	}
	before := r.records[rec.Number-2].classes[rec.class]
	if before == nil || before.isTrial() || rec.isTrial() {
		return nil
	}
	was, is := before.summary.GetParams(), rec.summary.GetParams()
	if was.GetPuzzle() != is.GetPuzzle() || was.GetCost() != is.GetCost() || was.GetWorkMs() != is.GetWorkMs() || rec.blendsShares() {
		return nil
	}
	return before
}

// checkPool requires that an epoch pays no more than its pool, and that the pool is shared over the highest total pace since its reset.
func checkPool(r *run, rec *record, result *Result) {
	params, peak := rec.summary.GetParams(), rec.summary.GetPeakPace()
	if params.GetRewardPool() == 0 || rec.isTrial() {
		return
	}
	var pace, paid uint64
	for _, h := range rec.hosts {
		pace, paid = pace+rec.pace(h), paid+h.GetPayout().GetReward()
	}
	due := max(peak, pace)
	if before := r.inSameUnitsBefore(rec); before != nil {
		due = pace
		if before.summary.GetParams().GetPoolResets() == params.GetPoolResets() {
			due = max(pace, before.summary.GetPeakPace())
		}
	}
	if paid > params.GetRewardPool() || peak != due {
		result.broken(rec.Number, "a pool of %d paid %d, and was shared over a pace of %d where %d is due", params.GetRewardPool(), paid, peak, due)
	}
}

// checkExcusedWeights requires that an excused epoch lowers no weight that a host is paid by, and that nothing else gives it excused weight.
func checkExcusedWeights(r *run, rec *record, result *Result) {
	before := r.inSameUnitsBefore(rec)
	if before == nil {
		return
	}
	imported := r.importedWeights(r.records[rec.Number-2])
	for key, h := range rec.hosts {
		was, is := before.hosts[key].GetPayout(), h.GetPayout().GetExcusedWeight()
		if was == nil {
			continue
		}
		most := dueExcusedWeight(was, before.hosts[key].GetClaim())
		if weight, listed := imported[key]; listed {
			most = weight
		}
		if a := r.accountBefore(rec.Number, key); a.GetAbsence().GetAwaitedUntil() > 0 && a.GetClass() != rec.class {
			most = h.GetPayout().GetPace()
		}
		// It all lapses once a host is no longer known, which a pace rules out.
		if is != most && (is != 0 || was.GetPace() > 0) {
			result.broken(rec.Number, "%s has an excused weight of %d, and is due %d", r.label(h.GetKey()), is, most)
		}
	}
}

func dueExcusedWeight(was *pb.Payout, claim *pb.ClaimRecord) uint64 {
	if !stays(was) {
		return 0
	}
	if protocol.Spoilt(claim) {
		return was.GetExcusedWeight()
	}
	due, paidBy := 4*was.GetExcusedWeight()/5, was.GetWeight()+was.GetExcusedWeight()
	if usual := (4*was.GetWeight() + min(was.GetPace(), paidBy)) / 5; was.GetNextWeight() < usual {
		due = min(due+usual-was.GetNextWeight(), was.GetExcusedWeight())
	}
	if was.GetExcused() && was.GetPace()+paidBy/10 < paidBy && was.GetNextWeight()+due < paidBy {
		return paidBy - was.GetNextWeight()
	}
	return due
}

// checkMoment requires that an epoch with surprise began only after a draw.
func checkMoment(rec *record, result *Result) {
	if e := rec.summary; e.GetParams().GetSurprise() && e.GetAttempt() == 0 && (e.GetDrawAt() == 0 || e.GetWorkAt() < e.GetDrawAt()) {
		result.broken(rec.Number, "its work began at %d, and its draw was due at %d", e.GetWorkAt(), e.GetDrawAt())
	}
}
