package operator

import (
	"fmt"
	"slices"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// typoFactor is how far a value must move to look like a slip of the unit, or of more than one zero.
	typoFactor = 10
	// ordinaryWindow is the longest window that raises no doubt, whatever it was before.
	ordinaryWindow = time.Hour
)

// typos returns the values of p that lock nobody out, yet are far from those in
// all the recent settings, newest first. So going back to one of those is never a typo.
func typos(p *pb.Params, recent ...*pb.Params) (found []error) {
	far := func(value func(*pb.Params) float64) bool {
		return !slices.ContainsFunc(recent, func(q *pb.Params) bool {
			return value(p) <= typoFactor*value(q) && value(q) <= typoFactor*value(p)
		})
	}
	for _, w := range []struct {
		name string
		ms   func(*pb.Params) int64
		// mayShrink is set if any short value is harmless.
		mayShrink bool
	}{
		{"work", (*pb.Params).GetWorkMs, false},
		{"validation", (*pb.Params).GetValidationMs, false},
		{"escalation", (*pb.Params).GetEscalationMs, false},
		{"period", protocol.PeriodMs, true},
	} {
		was, is := time.Duration(w.ms(recent[0]))*time.Millisecond, time.Duration(w.ms(p))*time.Millisecond
		grows := is > was && is > ordinaryWindow
		shrinks := is < was && was <= ordinaryWindow && !w.mayShrink
		if (grows || shrinks) && far(func(q *pb.Params) float64 { return float64(w.ms(q)) }) {
			found = append(found, fmt.Errorf("%s goes from %v to %v, which looks like a typo", w.name, was, is))
		}
	}
	was, is := rewardRate(recent[0]), rewardRate(p)
	if p.GetPuzzle() == recent[0].GetPuzzle() && was > 0 && is > was && far(rewardRate) {
		found = append(found, fmt.Errorf("the same work would earn %.0f times as much, which looks like a typo", is/was))
	}
	return found
}

// rewardRate returns the reward for an amount of work that does not depend on the cost of a unit.
func rewardRate(p *pb.Params) float64 { return float64(p.GetRewardPerUnit()) / float64(p.GetCost()) }
