package operator

import (
	"cmp"
	"errors"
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

// recent are the settings that a change is compared with, first those that it replaces.
// A value near any of them is no typo, so that a mistake can always be taken back.
type recent []*pb.Params

// checkTypos reports the values of p that lock nobody out, yet are likely to be slips.
// pooled gives what a unit is expected to earn under some settings, once their pool is shared.
func (r recent) checkTypos(p *pb.Params, timed efforts, pooled func(*pb.Params) float64) error {
	found := []error{
		r.checkWindow(p, "work", (*pb.Params).GetWorkMs),
		r.checkWindow(p, "validation", (*pb.Params).GetValidationMs),
		r.checkWindow(p, "escalation", (*pb.Params).GetEscalationMs),
		cmp.Or(r.checkReward(p, timed, pooled), r.checkReward(p, timed, fullReward)),
	}
	// A short period only runs epochs back to back.
	if p.GetPeriodMs() > protocol.PeriodMs(r[0]) {
		found = append(found, r.checkWindow(p, "period", protocol.PeriodMs))
	}
	return errors.Join(found...)
}

func (r recent) checkWindow(p *pb.Params, name string, ms func(*pb.Params) int64) error {
	was, is := time.Duration(ms(r[0]))*time.Millisecond, time.Duration(ms(p))*time.Millisecond
	grows := is > was && is > ordinaryWindow
	shrinks := is < was && was <= ordinaryWindow
	if (grows || shrinks) && r.farFromAll(p, func(q *pb.Params) float64 { return float64(ms(q)) }) {
		return fmt.Errorf("%s goes from %v to %v, which looks like a typo", name, was, is)
	}
	return nil
}

// checkFirstReward doubts any reward that follows none, as there is nothing to compare it with. epochCost is what all hosts would earn.
func (r recent) checkFirstReward(p *pb.Params, epochCost float64) error {
	if r[0].GetRewardPerUnit() == 0 && r.farFromAll(p, fullReward) {
		return fmt.Errorf("the reward rises from 0 to %d a unit, so an epoch would cost about %.0f: check that", p.GetRewardPerUnit(), epochCost)
	}
	return nil
}

func fullReward(p *pb.Params) float64 { return float64(p.GetRewardPerUnit()) }

func (r recent) checkReward(p *pb.Params, timed efforts, perUnit func(*pb.Params) float64) error {
	rate := func(q *pb.Params) float64 { return timed.rewardRate(p, q, perUnit(q)) }
	was, is := rate(r[0]), rate(p)
	if was > 0 && is > was && r.farFromAll(p, rate) {
		return fmt.Errorf("the same work would earn %.0f times as much, which looks like a typo", is/was)
	}
	return nil
}

func (r recent) farFromAll(p *pb.Params, value func(*pb.Params) float64) bool {
	return !slices.ContainsFunc(r, func(q *pb.Params) bool {
		return value(p) <= typoFactor*value(q) && value(q) <= typoFactor*value(p)
	})
}
