package ledger

import (
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// pay carries out a member's settlement on the account that it takes into the next epoch, and fills in its payout.
func (l *Ledger) pay(a *account, next *pb.Account, p *pb.Payout) {
	l.settleBonds(a, next, p)
	if p.GetPace() > 0 {
		rate := protocol.RateOf(l.params(), l.summary.GetPeakPace())
		p.Earned = rate.Earned(p.GetPace())
		p.Reward = l.totals.reward(rate.Reward(p.GetPace(), protocol.PaidWeight(p), p.GetSlotsDone(), p.GetSlotsOwed()))
		next.Balance += p.GetReward()
		next.WeightedEpoch = l.number() + 1
	}
	if p.GetNextWeight() > 0 && l.endOf(a) == court.Spoilt {
		next.WeightedEpoch = l.number() + 1
	}
	next.Weight = p.GetNextWeight()
	l.settleEarnings(a, next, p)
	if !stays(p) {
		next.Allowance = 0
	}
	p.Balance, p.Bond = next.GetBalance(), next.GetBond() // guard: payout
}

// settleBonds takes the fee, burns what an offence costs, and frees all that the next weight does not need.
func (l *Ledger) settleBonds(a *account, next *pb.Account, p *pb.Payout) {
	var claimBond uint64
	if a.claim != absent {
		claimBond = l.claimBond(a.holding.Load())
		p.Fee = l.feeOf(l.endOf(a), next.GetStaked()-claimBond) // guard: fee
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
	if stays(p) && p.GetNextWeight() > 0 { // guard: lock-bond
		if p.GetPace() > 0 {
			weightBond = max(weightBond, claimBond) // the next weight lies between the two that these cover
		}
		locked = min(weightBond, protocol.Bond(l.params(), p.GetNextWeight()))
	}
	next.Balance += next.GetStaked() + a.bond - p.GetFee() - p.GetBurnt() - locked
	next.Bond, next.Staked = locked, 0
	l.totals.fees += p.GetFee()
	l.totals.burnt += p.GetBurnt() // guard: total-burnt
}

// feeOf returns a sealed claim's fee, given what was staked for it beside its bond.
func (s *state) feeOf(end court.End, staked uint64) uint64 {
	switch end {
	case court.Spoilt:
		return 0
	case court.Withheld, court.Mistaken:
		return staked
	default:
		return s.params().GetFee()
	}
}
