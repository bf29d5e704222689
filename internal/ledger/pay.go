package ledger

import (
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// pay carries out a member's settlement on the account that it takes into the next epoch, and fills in its payout.
// e is the epoch as the member's class has it.
func (l *Ledger) pay(e *pb.Epoch, a *bank.Account, next *pb.Account, p *pb.Payout) {
	l.settleBonds(e.GetParams(), a, next, p)
	if p.GetPace() > 0 && !e.GetParams().GetTrial() { // guard: trial-pays-nothing
		rate := protocol.RateOf(e.GetParams(), e.GetPeakPace())
		p.Earned = rate.Earned(p.GetPace())
		p.Reward = l.bank.Totals.Reward(rate.Reward(p.GetPace(), protocol.PaidWeight(p), p.GetSlotsDone(), p.GetSlotsOwed()))
		next.Balance += p.GetReward()
		next.WeightedEpoch = l.number() + 1
	}
	if p.GetNextWeight() > 0 && l.endOf(a) == court.Spoilt {
		next.WeightedEpoch = l.number() + 1
	}
	if next.GetWeightedEpoch() <= l.number() {
		next.Class = a.Class
	}
	if p.GetWrongVotes() > 0 && l.hasRules7() {
		next.MisledEpoch = l.number()
	}
	next.Weight = p.GetNextWeight()
	a.SettleEarnings(next, p)
	if p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED || p.GetLeft() && !a.Read().KeepsAllowance() {
		next.Allowance = 0
	}
	p.Balance, p.Bond = next.GetBalance(), next.GetBond() // guard: payout
}

// settleBonds takes the fee, burns what an offence costs, and frees all that the next weight does not need.
func (l *Ledger) settleBonds(params *pb.Params, a *bank.Account, next *pb.Account, p *pb.Payout) {
	var claimBond uint64
	if a.Claim != bank.Absent {
		claimBond = l.claimBond(a.Held())
		p.Fee = feeOf(params, l.endOf(a), next.GetStaked()-claimBond) // guard: fee
	}
	weightBond := a.Bond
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
		locked = min(weightBond, protocol.Bond(params, p.GetNextWeight()))
	}
	next.Balance += next.GetStaked() + a.Bond - p.GetFee() - p.GetBurnt() - locked
	next.Bond, next.Staked = locked, 0
	l.bank.Totals.Fees.Add(p.GetFee())
	l.bank.Totals.Burnt.Add(p.GetBurnt())
}

// feeOf returns a sealed claim's fee, given what was staked for it beside its bond.
func feeOf(params *pb.Params, end court.End, staked uint64) uint64 {
	switch {
	case end == court.Spoilt, params.GetTrial():
		return 0
	case end == court.Withheld, end == court.Mistaken:
		return staked
	default:
		return params.GetFee()
	}
}
