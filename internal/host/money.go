package host

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// funds returns what a host can stake on a claim in the open epoch.
func funds(account *pb.Account) uint64 { return account.GetBalance() + account.GetStaked() }

// capital returns what a host means to stake: all its funds if it restakes its earnings.
func capital(p *pb.Params, account *pb.Account, restake bool) uint64 {
	if restake {
		return protocol.Stakeable(account)
	}
	return protocol.Capital(p, account)
}

// prices are some settings, with the rate that their pool leaves.
type prices struct {
	*pb.Params
	rate protocol.Rate
}

func pricesOf(p *pb.Params, peakPace uint64) prices { return prices{p, protocol.RateOf(p, peakPace)} }

func (t *epochRun) prices() prices { return pricesOf(t.params(), t.epoch.GetPeakPace()) }

// reward returns what a score is paid at a weight, with all duties done.
func (p prices) reward(score, weight uint64) uint64 { return p.rate.Reward(score, weight, 0, 0) }

// shortfall returns by how much the fee exceeds a reward.
func (p prices) shortfall(reward uint64) uint64 { return p.GetFee() - min(reward, p.GetFee()) }

// leastClaim returns the lowest score that counts and whose full reward falls
// short of the fee by at most maxLoss. If there is none, it is above any score.
func (p prices) leastClaim(maxLoss uint64) uint64 {
	pays := func(score uint64) bool { return p.shortfall(p.reward(score, score)) <= maxLoss }
	return max(protocol.FirstScore(pays), p.GetMinScore())
}

// fundsNeeded returns what an account must hold to claim a score in every epoch from now on.
// That is the claim's stake, the bond that is still locked behind its weight, and whatever
// the first rewards lack of the fee while that weight grows.
func (p prices) fundsNeeded(account *pb.Account, score uint64) uint64 {
	needed := protocol.Stake(p.Params, score) + max(protocol.Bond(p.Params, score), account.GetBond())
	// A weight may not grow in the epoch that scales the table.
	needed += p.shortfall(p.reward(score, account.GetWeight()))
	for weight := min(account.GetWeight(), score); ; weight = protocol.NextWeight(weight, score) {
		needed += p.shortfall(p.reward(score, weight))
		if protocol.NextWeight(weight, score) == weight {
			return needed
		}
	}
}
