package report

import (
	"math"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Pay compares what honest hosts were paid, net of fees and burnt bonds, with what a calm epoch pays
// them. It covers those that the scenario leaves running and able to reach some server. See journal/lost-pay.md.
type Pay struct {
	HonestPay     int64 `json:"honest_pay"`
	HonestCalmPay int64 `json:"honest_calm_pay"`
	// HonestPayLost is the share of the calm pay that they did not get.
	HonestPayLost float64 `json:"honest_pay_lost"`
	// HonestPayLostWorst is that share for the host and epoch with the highest.
	HonestPayLostWorst float64 `json:"honest_pay_lost_worst"`
	// HonestPayLostBy splits what they did not get by its cause.
	HonestPayLostBy Causes `json:"honest_pay_lost_by"`
	// lost is the amount behind HonestPayLost.
	lost int64
}

// add takes in another epoch. One epoch's gain makes up for no other's loss.
func (p *Pay) add(epoch Pay) {
	p.HonestPay += epoch.HonestPay
	p.HonestCalmPay += epoch.HonestCalmPay
	p.lost += epoch.lost
	p.HonestPayLostBy.add(epoch.HonestPayLostBy)
	p.HonestPayLost = shareOf(p.lost, p.HonestCalmPay)
	p.HonestPayLostWorst = max(p.HonestPayLostWorst, epoch.HonestPayLostWorst)
}

// shareOf returns a loss as a share of some pay, from 0 to 1. Where there is no pay, none can be lost.
func shareOf(lost, pay int64) float64 {
	const digits = 1e6
	if pay <= 0 || lost <= 0 {
		return 0
	}
	return min(math.Ceil(digits*float64(lost)/float64(pay))/digits, 1)
}

// covers reports whether a host is honest, runs and can reach some server throughout an epoch.
func covers(role *history.Role, epoch uint64) bool {
	shutOut := role.BehaviourIn(epoch) == scenario.CannotOpen || slices.Contains(role.GetEpochsOut(), epoch)
	return role.ShouldClaim(epoch) && !role.Cheats(epoch) && !shutOut
}

// pay goes by the roles and not by the record, which leaves out a host that has lost both its claim and its weight.
func (s settled) pay() Pay {
	records := make(map[string]*pb.HostRecord, len(s.hosts))
	for _, h := range s.hosts {
		records[string(h.GetKey())] = h
	}
	posts := map[uint32][]*history.Event{}
	for _, e := range slices.Concat(s.events.Claims, s.events.Notes) {
		posts[e.GetHost()] = append(posts[e.GetHost()], e)
	}
	var total Pay
	for index, role := range s.run.Roles {
		if !covers(role, s.events.Number) {
			continue
		}
		record := records[string(role.GetKey())]
		s := s.inClass(record.GetClass())
		if s.summary.GetParams().GetTrial() {
			continue
		}
		payout, calmPace := record.GetPayout(), s.calmPace(role, quickestOf(posts[index]))
		calm := s.calmReward(role, calmPace, payout) - int64(s.summary.GetParams().GetFee())
		reward, costs := int64(payout.GetReward()), int64(payout.GetFee()+payout.GetBurnt())
		// What an outage pays a silent host for duties that it never meant to do must hide no other host's loss.
		deserved := min(reward, s.calmReward(role, payout.GetPace(), payout))
		lost := calm - (deserved - costs)
		total.HonestPay += reward - costs
		total.HonestCalmPay += calm
		total.lost += lost
		total.HonestPayLostBy.add(s.causes(role, record, posts[index], calmPace, lost))
		total.HonestPayLostWorst = max(total.HonestPayLostWorst, shareOf(lost, calm))
	}
	total.lost = max(total.lost, 0)
	total.HonestPayLost = shareOf(total.lost, total.HonestCalmPay)
	return total
}

func (s settled) inClass(class string) settled {
	s.summary = protocol.InClass(s.summary, class)
	return s
}

// calmReward returns what a host is paid at a pace if all epochs have been calm. So weight
// that it lost in an earlier epoch counts as a loss, unless the scenario took it.
func (s settled) calmReward(role *history.Role, pace uint64, payout *pb.Payout) int64 {
	weight := pace
	for epoch := uint64(1); epoch < s.events.Number; epoch++ {
		if !covers(role, epoch) || role.BehaviourIn(epoch) == scenario.Move {
			weight = protocol.PaidWeight(payout)
		}
	}
	slotsDone, slotsOwed := s.calmDuties(role, payout)
	return int64(s.rate().Reward(pace, weight, slotsDone, slotsOwed))
}

func (s settled) rate() protocol.Rate {
	return protocol.RateOf(s.summary.GetParams(), s.summary.GetPeakPace())
}

// calmDuties returns the share of its slots that a host means to do.
func (s settled) calmDuties(role *history.Role, payout *pb.Payout) (done, owed uint64) {
	switch role.BehaviourIn(s.events.Number) {
	case scenario.Silent:
		return 0, 1
	case scenario.Rogue: // it holds a vote back
		return payout.GetSlotsDone(), payout.GetSlotsOwed()
	}
	return 1, 1
}

// calmPace returns what a host scores in a calm epoch. With steady work that leaves out the time in
// which the challenge reaches it, and the time that its closing post leaves before the seal.
func (s settled) calmPace(role *history.Role, quickest time.Duration) uint64 {
	score, steady := role.ScoreIn(s.events.Number), role.GetSteady()
	if steady == nil {
		return score
	}
	post, hearing := calmTimes(s.summary.GetParams(), steady)
	// The host times its closing post by its quickest one. If even that was slower, a fault or an overload is the cause.
	if quickest > 0 {
		post = min(post, quickest)
	}
	work := time.Duration(s.summary.GetParams().GetWorkMs()) * time.Millisecond
	// The host's clock is behind by the time that a reading takes to reach it.
	margin := host.ClosingMargin(post) - time.Duration(steady.GetHostDelayUs())*time.Microsecond
	worked := max(work-hearing-margin, 0)
	return protocol.MulDiv(score, uint64(worked), uint64(work))
}

// calmTimes returns how long a post takes on a calm day, and how long after work_at the challenge reaches a host.
func calmTimes(p *pb.Params, steady *history.SteadyWork) (post, hearing time.Duration) {
	toServer := time.Duration(steady.GetHostDelayUs()) * time.Microsecond
	toKeeper := time.Duration(steady.GetKeeperDelayUs()) * time.Microsecond
	// A post goes to the leader, to a majority and back, and to the follower again.
	post = 2*toServer + 4*toKeeper + calmHandling
	// The leader stamps the challenge, which then makes the rest of that trip. The rules make up for its way to a follower.
	madeUp := time.Duration(ledger.MadeUpMs(p, (3*toKeeper).Milliseconds())) * time.Millisecond
	return post, post/2 + toKeeper - madeUp
}

// calmHandling is the most that keepers and relays which are not busy add to a post.
const calmHandling = 50 * time.Millisecond

// quickestOf returns the least time in which one of some posts was acknowledged, or would have been by a note's trip. It is 0 if none was.
func quickestOf(posts []*history.Event) (quickest time.Duration) {
	for _, e := range posts {
		took := time.Duration(e.GetTookUs()) * time.Microsecond
		if e.GetNoted() != nil {
			took = calmPostOf(e.GetNoted())
		}
		if e.OK() && took > 0 && (quickest == 0 || took < quickest) {
			quickest = took
		}
	}
	return quickest
}

// calmPostOf returns the time of a post that a note's margin allowed for, or 0 if that went by real posts alone.
func calmPostOf(note *history.Claimed) time.Duration {
	if note.GetTripUs() == 0 {
		return 0
	}
	return max(host.CalmPost(time.Duration(note.GetTripUs())*time.Microsecond), calmHandling)
}
