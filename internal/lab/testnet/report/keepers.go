package report

import (
	"math"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// keeperSampleShare can pass 1, since more than one keeper may run a sample.
func (s settled) keeperSampleShare() float64 {
	counts := s.summary.GetCounts()
	share := float64(counts.GetKeeperSamples()) / (float64(max(counts.GetOpened(), 1)) * puzzle.Samples)
	return math.Round(share*1e4) / 1e4
}

// keeperCPUPerClaim leaves out a keeper that did not answer both times, and what one used before a restart.
func (s settled) keeperCPUPerClaim() float64 {
	atSeal := map[uint64]*history.KeeperUsage{}
	for _, e := range s.events.KeeperUsages {
		if !e.GetKeeperUsage().GetFinal() {
			atSeal[e.GetKeeper()] = e.GetKeeperUsage()
		}
	}
	var sumUs int64
	for _, e := range s.events.KeeperUsages {
		switch before, after := atSeal[e.GetKeeper()], e.GetKeeperUsage(); {
		case before == nil || !after.GetFinal():
		case before.GetStartedUs() == after.GetStartedUs():
			sumUs += max(after.GetCpuUs()-before.GetCpuUs(), 0)
		default:
			sumUs += after.GetCpuUs()
		}
	}
	return float64(sumUs/int64(max(protocol.SealedClaims(s.summary.GetSeal()), 1))) / usPerMs
}
