package report

import (
	"math"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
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
	// lost is the amount behind HonestPayLost.
	lost int64
}

// add takes in another epoch. One epoch's gain makes up for no other's loss.
func (p *Pay) add(epoch Pay) {
	p.HonestPay += epoch.HonestPay
	p.HonestCalmPay += epoch.HonestCalmPay
	p.lost += epoch.lost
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
	payouts := make(map[string]*pb.Payout, len(s.hosts))
	for _, h := range s.hosts {
		payouts[string(h.GetKey())] = h.GetPayout()
	}
	quickest := s.quickestClaims()
	var total Pay
	for index, role := range s.run.Roles {
		if !covers(role, s.events.Number) {
			continue
		}
		payout := payouts[string(role.GetKey())]
		calm := s.calmReward(role, s.calmPace(role, quickest[index]), payout) - int64(s.summary.GetParams().GetFee())
		reward, costs := int64(payout.GetReward()), int64(payout.GetFee()+payout.GetBurnt())
		// What an outage pays a silent host for duties that it never meant to do must hide no other host's loss.
		deserved := min(reward, s.calmReward(role, payout.GetPace(), payout))
		lost := calm - (deserved - costs)
		total.HonestPay += reward - costs
		total.HonestCalmPay += calm
		total.lost += lost
		total.HonestPayLostWorst = max(total.HonestPayLostWorst, shareOf(lost, calm))
	}
	total.lost = max(total.lost, 0)
	total.HonestPayLost = shareOf(total.lost, total.HonestCalmPay)
	return total
}

// calmReward returns what a host is paid at a pace if all epochs have been calm. So weight
// that it lost in an earlier epoch counts as a loss, unless the scenario took it.
func (s settled) calmReward(role *history.Role, pace uint64, payout *pb.Payout) int64 {
	weight := pace
	for epoch := uint64(1); epoch < s.events.Number; epoch++ {
		if !covers(role, epoch) {
			weight = payout.GetWeight()
		}
	}
	slotsDone, slotsOwed := uint64(1), uint64(1)
	switch role.BehaviourIn(s.events.Number) {
	case scenario.Silent:
		slotsDone = 0
	case scenario.Rogue: // it holds a vote back
		slotsDone, slotsOwed = payout.GetSlotsDone(), payout.GetSlotsOwed()
	}
	return int64(protocol.Reward(s.summary.GetParams().GetRewardPerUnit(), pace, weight, slotsDone, slotsOwed))
}

// calmPace returns what a host scores in a calm epoch. With steady work that leaves out the time in
// which the challenge reaches it, and the time that its closing post leaves before the seal.
func (s settled) calmPace(role *history.Role, quickest time.Duration) uint64 {
	score, steady := role.ScoreIn(s.events.Number), role.GetSteady()
	if steady == nil {
		return score
	}
	toServer := time.Duration(steady.GetHostDelayUs()) * time.Microsecond
	toKeeper := time.Duration(steady.GetKeeperDelayUs()) * time.Microsecond
	// A post goes to the leader, to a majority and back, and to the follower again.
	post := 2*toServer + 4*toKeeper + calmHandling
	// The leader stamps the challenge, which then makes the rest of that trip.
	hearing := post/2 + toKeeper
	// The host times its closing post by its quickest one. If even that was slower, a fault or an overload is the cause.
	if quickest > 0 {
		post = min(post, quickest)
	}
	work := time.Duration(s.summary.GetParams().GetWorkMs()) * time.Millisecond
	worked := max(work-hearing-host.ClosingMargin(post), 0)
	return protocol.MulDiv(score, uint64(worked), uint64(work))
}

// calmHandling is the most that keepers and relays which are not busy add to a post.
const calmHandling = 50 * time.Millisecond

// quickestClaims returns the least time in which a claim of each host was acknowledged.
func (s settled) quickestClaims() map[uint32]time.Duration {
	quickest := map[uint32]time.Duration{}
	for _, e := range s.events.Claims {
		took := time.Duration(e.GetTookUs()) * time.Microsecond
		if least, found := quickest[e.GetHost()]; e.OK() && (!found || took < least) {
			quickest[e.GetHost()] = took
		}
	}
	return quickest
}
