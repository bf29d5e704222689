package rules4

import pb "kestrelgrid.example/assay/proto/assay/v1"

// pay carries out a member's settlement on the account that it takes into the next epoch, and fills in its payout.
func (l *Ledger) pay(a *account, next *pb.Account, p *pb.Payout) {
	l.settleBonds(a, next, p)
	if p.GetPace() > 0 {
		rate := l.params().GetRewardPerUnit()
		p.Earned = rate * p.GetPace()
		p.Reward = l.totals.reward(rewardFor(rate, p.GetPace(), p.GetWeight(), p.GetSlotsDone(), p.GetSlotsOwed()))
		next.Balance += p.GetReward()
		next.WeightedEpoch = l.Number() + 1
	}
	if p.GetNextWeight() > 0 && a.claim != absent && l.voting.status(uint32(a.claim)).spoilt {
		next.WeightedEpoch = l.Number() + 1
	}
	next.Weight = p.GetNextWeight()
	l.settleEarnings(a, next, p)
	if !stays(p) {
		next.Allowance = 0
	}
	p.Balance, p.Bond = next.GetBalance(), next.GetBond()
}

// settleBonds takes the fee, burns what an offence costs, and frees all that the next weight does not need.
func (l *Ledger) settleBonds(a *account, next *pb.Account, p *pb.Payout) {
	var claimBond uint64
	if a.claim != absent {
		claimBond = bondFor(l.params(), a.read().score)
		p.Fee = l.feeOf(uint32(a.claim), next.GetStaked()-claimBond)
	}
	weightBond := a.bond
	switch p.GetOffence() {
	case pb.Offence_OFFENCE_BAD_CLAIM:
		p.Burnt = claimBond
	case pb.Offence_OFFENCE_BACKED_FALSE_CLAIM:
		// The bond behind the weight that it voted with answers for its votes.
		p.Burnt = claimBond + weightBond
	}
	var locked uint64
	if stays(p) && p.GetNextWeight() > 0 {
		if p.GetPace() > 0 {
			weightBond = max(weightBond, claimBond) // the next weight lies between the two that these cover
		}
		locked = min(weightBond, bondFor(l.params(), p.GetNextWeight()))
	}
	next.Balance += next.GetStaked() + a.bond - p.GetFee() - p.GetBurnt() - locked
	next.Bond, next.Staked = locked, 0
	l.totals.fees += p.GetFee()
	l.totals.burnt += p.GetBurnt()
}

// feeOf returns a sealed claim's fee, given what was staked for it beside its bond.
func (s *Epoch) feeOf(claim uint32, staked uint64) uint64 {
	switch known := s.voting.status(claim); {
	case known.spoilt, s.closedOut() && !known.accepted && !known.ruledFalse:
		return 0
	case known.givenUp && known.hasFailedSample && !s.hasCommittee(claim):
		return staked // or a fake would add zeros, and open too late to be checked
	case s.voting.opened(claim):
		return s.params().GetFee()
	case s.summary.GetWideOpenings():
		return 0 // its host may not have been upgraded in time
	}
	return staked
}
