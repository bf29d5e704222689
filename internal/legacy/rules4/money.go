package rules4

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// A weight moves one part in this many towards the pace, and the same part of all pay is for checking.
	parts = 5
	// An unopened claim costs at least this part of what its score would earn.
	unopenedFeeDivisor = 10
	// A capped pace is above its key's weight by at most this part.
	cappedGainDivisor = 10
	// A raise may lower its pace by this part.
	paceNoiseDivisor = 100
)

// bondFor returns the bond of a score or a weight.
func bondFor(p *pb.Params, score uint64) uint64 {
	return p.GetBondFixed() + p.GetBondPerUnit()*min(score, puzzle.MaxScore)
}

// unopenedFee returns the fee of a claim that is sealed and never opened. It grows
// with the score, so that huge claims with no work are a costly way to take up places.
func unopenedFee(p *pb.Params, score uint64) uint64 {
	return max(p.GetFee(), p.GetRewardPerUnit()*min(score, puzzle.MaxScore)/unopenedFeeDivisor)
}

// stakeFor returns the free balance that a claim locks until settlement: its bond, and the highest fee that it can cost.
func stakeFor(p *pb.Params, score uint64) uint64 { return unopenedFee(p, score) + bondFor(p, score) }

// paceFor returns what a score comes to in a work phase of the usual length. Outages can make
// one longer, and the added time counts against a claim only as far as the claim has used it.
func paceFor(e *pb.Epoch, score uint64, unusedOvertimeMs int64) uint64 {
	workedMs := uint64(e.GetSealAt() - e.GetWorkAt() - unusedOvertimeMs)
	return max(protocol.MulDiv(score, uint64(e.GetParams().GetWorkMs()), workedMs), min(score, 1))
}

// lowersPace reports whether a raise would take over a hundredth from the pace that is held. Less is a steady host's noise.
func lowersPace(raised, held uint64) bool { return raised < held-held/paceNoiseDivisor }

// countedPace returns what a pace counts for in a key's next weight.
func countedPace(e *pb.Epoch, pace, weight uint64) uint64 {
	if e.GetPacesCapped() {
		return min(pace, weight+weight/cappedGainDivisor)
	}
	return pace
}

// nextWeight returns (4 * weight + pace) / 5, for numbers up to puzzle.MaxScore.
func nextWeight(weight, pace uint64) uint64 { return ((parts-1)*weight + pace) / parts }

// rewardFor returns rate * (4 * pace + min(weight, pace) * slotsDone / slotsOwed) / 5.
// A host that owes no slot has done them all.
func rewardFor(rate, pace, weight, slotsDone, slotsOwed uint64) uint64 {
	if slotsOwed == 0 {
		slotsDone, slotsOwed = 1, 1
	}
	return ((parts-1)*rate*pace + protocol.MulDiv(rate*min(weight, pace), slotsDone, slotsOwed)) / parts
}

// checkNamesMachine refuses a credit to a machine that the transfer does not name. Whoever holds a key that has no account
// can have it adopted unapproved, and so take what is credited to it. Only the operator, or an owner under its own name, gives names.
func checkNamesMachine(t *pb.Transfer, to *pb.Account) error {
	if t.GetCredit() == 0 || len(to.GetOwner()) == 0 || t.GetName() != "" && t.GetName() == to.GetName() {
		return nil
	}
	return pb.Refuse(pb.Reason_REASON_WRONG_KEY, "key %x is a machine of owner %x, who would get this credit. "+
		"If that is whom you mean to pay, credit the owner. If not, the key may have leaked: ask the host for a new one", to.GetKey(), to.GetOwner())
}
