package protocol

import (
	"math"
	"math/bits"

	pb "kestrelgrid.example/assay/proto/assay/v1"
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

// Bond returns the bond of a score or a weight.
func Bond(p *pb.Params, score uint64) uint64 {
	return p.GetBondFixed() + p.GetBondPerUnit()*min(score, puzzle.MaxScore)
}

// UnopenedFee returns the fee of a claim that is sealed and never opened. It grows
// with the score, so that huge claims with no work are a costly way to take up places.
func UnopenedFee(p *pb.Params, score uint64) uint64 {
	return max(p.GetFee(), p.GetRewardPerUnit()*min(score, puzzle.MaxScore)/unopenedFeeDivisor)
}

// Stake returns the free balance that a claim locks until settlement: its bond, and the highest fee that it can cost.
func Stake(p *pb.Params, score uint64) uint64 { return UnopenedFee(p, score) + Bond(p, score) }

// Pace returns what a score comes to in a work phase of the usual length. Outages can make
// one longer, and the added time counts against a claim only as far as the claim has used it.
func Pace(e *pb.Epoch, score uint64, unusedOvertimeMs int64) uint64 {
	workedMs := uint64(e.GetSealAt() - e.GetWorkAt() - unusedOvertimeMs)
	return max(MulDiv(score, uint64(e.GetParams().GetWorkMs()), workedMs), min(score, 1))
}

// LowersPace reports whether a raise would take over a hundredth from the pace that is held. Less is a steady host's noise.
func LowersPace(raised, held uint64) bool { return raised < held-held/paceNoiseDivisor }

// ClaimPace returns the pace of a sealed claim, if it is accepted.
func ClaimPace(e *pb.Epoch, c *pb.ClaimRecord) uint64 {
	return Pace(e, c.GetScore(), c.GetUnusedOvertimeMs())
}

// CountedPace returns what a pace counts for in a key's next weight.
func CountedPace(e *pb.Epoch, pace, weight uint64) uint64 {
	if e.GetPacesCapped() {
		return min(pace, weight+weight/cappedGainDivisor)
	}
	return pace
}

// LeastWeight returns the weight under which a key with no pace leaves the table.
func LeastWeight(p *pb.Params) uint64 {
	const divisor = 16
	return max(p.GetMinScore()/divisor, 1)
}

// NextWeight returns (4 * weight + pace) / 5, for numbers up to puzzle.MaxScore.
func NextWeight(weight, pace uint64) uint64 { return ((parts-1)*weight + pace) / parts } // guard: next-weight

// Reward returns the reward at a rate that no pool lowers.
func Reward(rate, pace, weight, slotsDone, slotsOwed uint64) uint64 {
	return Rate{PerUnit: rate}.Reward(pace, weight, slotsDone, slotsOwed)
}

// MulDiv returns a * b / c, rounded down, or the largest number if that is too large.
func MulDiv(a, b, c uint64) uint64 {
	high, low := bits.Mul64(a, b)
	if high >= c {
		return math.MaxUint64
	}
	quotient, _ := bits.Div64(high, low, c)
	return quotient
}

// CheckNamesMachine refuses a credit to a machine that the transfer does not name. Whoever holds a key that has no account
// can have it adopted unapproved, and so take what is credited to it. Only the operator, or an owner under its own name, gives names.
func CheckNamesMachine(t *pb.Transfer, to *pb.Account) error {
	if t.GetCredit() == 0 || len(to.GetOwner()) == 0 || t.GetName() != "" && t.GetName() == to.GetName() {
		return nil
	}
	return pb.Refuse(pb.Reason_REASON_WRONG_KEY, "key %x is a machine of owner %x, who would get this credit. "+
		"If that is whom you mean to pay, credit the owner. If not, the key may have leaked: ask the host for a new one", to.GetKey(), to.GetOwner())
}

// ForgivenAfter is how many epochs, about three weeks' worth, a validator must go without wrong votes before the next are forgiven again.
const ForgivenAfter = 1000

// ForgivesWrongVotes reports whether wrong votes cost a validator nothing in an epoch, given the last in which it had any, or 0.
// One whose engine has a bug learns of that from the first, and a lazy one goes on. journal/bonded-by-votes.md has the figures.
func ForgivesWrongVotes(e *pb.Epoch, misledEpoch uint64) bool {
	return RulesOf(e) >= Version7 && (misledEpoch == 0 || e.GetNumber() > misledEpoch+ForgivenAfter)
}
