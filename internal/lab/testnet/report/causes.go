package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Causes are amounts that add up to the calm pay less what was paid. One is negative where hosts did better than on a calm day.
type Causes struct {
	// Challenge is for beginning the work late. It compares the hosts' clocks with the keepers'.
	Challenge int64 `json:"challenge"`
	// LostRaise is for the work after the sealed post, if the host sent a higher one. Otherwise that is Margin.
	LostRaise int64 `json:"lost_raise"`
	Margin    int64 `json:"margin"`
	// Weight is what earlier losses still cost.
	Weight int64 `json:"weight"`
	Votes  int64 `json:"votes"`
	// Claim is for claims that were not accepted, and for fees and bonds.
	Claim int64 `json:"claim"`
}

func (c *Causes) add(other Causes) {
	c.Challenge += other.Challenge
	c.LostRaise += other.LostRaise
	c.Margin += other.Margin
	c.Weight += other.Weight
	c.Votes += other.Votes
	c.Claim += other.Claim
}

// Describe gives each cause as a share of some pay.
func (c Causes) Describe(pay int64) string {
	percent := func(amount int64) float64 { return 100 * float64(amount) / float64(max(pay, 1)) }
	return fmt.Sprintf("late challenge %.3f%%, lost raise %.3f%%, margin %.3f%%, weight %.3f%%, votes %.3f%%, claim %.3f%%",
		percent(c.Challenge), percent(c.LostRaise), percent(c.Margin), percent(c.Weight), percent(c.Votes), percent(c.Claim))
}

// causes splits one host's loss. It goes from the calm pay to the real one, and changes one thing at each step.
func (s settled) causes(role *history.Role, record *pb.HostRecord, posts []*history.Event, calmPace uint64, lost int64) (c Causes) {
	payout, sealed := record.GetPayout(), record.GetClaim().GetScore()
	if payout.GetPace() == 0 {
		return Causes{Claim: lost}
	}
	reward := func(pace uint64) int64 { return s.calmReward(role, pace, payout) }
	afterChallenge := uint64(max(int64(calmPace)-s.unitsBeforeHearing(role, sealed, posts), 0))
	c.Challenge = reward(calmPace) - reward(afterChallenge)
	atTheEnd := reward(afterChallenge) - reward(payout.GetPace())
	if slices.ContainsFunc(posts, func(e *history.Event) bool { return scoreOf(e) > sealed }) {
		c.LostRaise = atTheEnd
	} else {
		c.Margin = atTheEnd
	}
	done, owed := s.calmDuties(role, payout)
	atWeight := int64(s.rate().Reward(payout.GetPace(), protocol.PaidWeight(payout), done, owed))
	c.Weight = max(reward(payout.GetPace())-atWeight, 0)
	c.Votes = max(reward(payout.GetPace())-int64(payout.GetReward()), 0) - c.Weight
	c.Claim = lost - c.Challenge - atTheEnd - c.Weight - c.Votes
	return c
}

// unitsBeforeHearing returns how many more units a steady host would have done, had it heard the challenge as on a calm day.
func (s settled) unitsBeforeHearing(role *history.Role, sealed uint64, posts []*history.Event) int64 {
	first := slices.IndexFunc(posts, func(e *history.Event) bool { return scoreOf(e) == sealed })
	if role.GetSteady() == nil || first < 0 {
		return 0
	}
	_, hearing := calmTimes(s.summary.GetParams(), role.GetSteady())
	calmWork := time.UnixMicro(posts[first].GetAtUs()).Sub(time.UnixMilli(s.summary.GetWorkAt())) - hearing
	perMs := float64(role.ScoreIn(s.events.Number)) / float64(s.summary.GetParams().GetWorkMs())
	return int64(math.Floor(perMs*float64(calmWork.Milliseconds()))) - int64(sealed)
}

// scoreOf returns the score of a claim's post or note.
func scoreOf(e *history.Event) uint64 { return cmp.Or(e.GetClaimed(), e.GetNoted()).GetScore() }
