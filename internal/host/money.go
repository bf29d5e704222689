package host

import (
	"math"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// DefaultMaxLoss is the production fee. A host pays that for weight alone, on a
// network with no rewards, but not a fee with a stray zero.
const DefaultMaxLoss = 16_000

// funds returns what a host can stake on a claim in the open epoch.
func funds(account *pb.Account) uint64 { return account.GetBalance() + account.GetStaked() }

// affordable returns the highest score whose fee and bond the funds cover.
func affordable(p *pb.Params, funds uint64) uint64 {
	fixed := p.GetFee() + p.GetBondFixed()
	switch {
	case funds < fixed:
		return 0
	case p.GetBondPerUnit() == 0:
		return puzzle.MaxScore
	default:
		return min((funds-fixed)/p.GetBondPerUnit(), puzzle.MaxScore)
	}
}

// leastClaim returns the lowest score that counts and whose reward falls short
// of the fee by at most maxLoss. If there is none, it is above any score.
func leastClaim(p *pb.Params, maxLoss uint64) uint64 {
	switch {
	case p.GetFee() <= maxLoss:
		return p.GetMinScore()
	case p.GetRewardPerUnit() == 0:
		return math.MaxUint64
	default:
		return max(p.GetMinScore(), (p.GetFee()-maxLoss-1)/p.GetRewardPerUnit()+1)
	}
}
