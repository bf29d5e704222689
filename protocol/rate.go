package protocol

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Rate is what work is paid. A reward pool is shared over the highest total pace so far, and not over
// the epoch's own, so that nobody earns more by keeping others out. journal/reward-pool.md has the reasons.
type Rate struct {
	PerUnit, Pool uint64
	// PeakPace is 0 unless there is a pool.
	PeakPace uint64
}

// RateOf returns the rate of some settings, once the total pace has reached a peak.
func RateOf(p *pb.Params, peakPace uint64) Rate {
	return Rate{PerUnit: p.GetRewardPerUnit(), Pool: p.GetRewardPool(), PeakPace: peakPace}
}

// Earned returns the reward of a pace in full.
func (r Rate) Earned(pace uint64) uint64 {
	if r.PeakPace == 0 {
		return r.PerUnit * pace
	}
	return min(r.PerUnit*pace, MulDiv(r.Pool, pace, r.PeakPace))
}

// Reward returns (4 * Earned(pace) + Earned(min(weight, pace)) * slotsDone / slotsOwed) / 5.
// A host that owes no slot has done them all.
func (r Rate) Reward(pace, weight, slotsDone, slotsOwed uint64) uint64 {
	if slotsOwed == 0 { // guard: nothing-owed
		slotsDone, slotsOwed = 1, 1
	}
	return ((parts-1)*r.Earned(pace) + MulDiv(r.Earned(min(weight, pace)), slotsDone, slotsOwed)) / parts
}

// Lowered reports whether the pool holds the rate under PerUnit.
func (r Rate) Lowered() bool { return r.PeakPace > 0 && r.Pool/r.PeakPace < r.PerUnit }

// Effective returns what one unit earns, for display.
func (r Rate) Effective() float64 {
	if r.Lowered() {
		return float64(r.Pool) / float64(r.PeakPace)
	}
	return float64(r.PerUnit)
}

// SameUnits reports whether paces under two settings can be compared.
func SameUnits(a, b *pb.Params) bool {
	return a.GetPuzzle() == b.GetPuzzle() && a.GetCost() == b.GetCost() && a.GetWorkMs() == b.GetWorkMs()
}

// CarriedPeak returns the peak that an epoch starts with. A pace in other units says nothing of it.
func CarriedPeak(p *pb.Params, origin *pb.TableOrigin) uint64 {
	was := origin.GetParams()
	if p.GetRewardPool() == 0 || !SameUnits(was, p) || was.GetPoolResets() != p.GetPoolResets() {
		return 0
	}
	return origin.GetPeakPace()
}

// NextPeak returns the peak by which an epoch with some total pace is paid.
func NextPeak(p *pb.Params, carried, totalPace uint64) uint64 {
	if p.GetRewardPool() == 0 || p.GetTrial() {
		return 0
	}
	return max(carried, totalPace)
}
