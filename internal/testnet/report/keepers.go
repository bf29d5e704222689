package report

import (
	"math"

	"kestrelgrid.example/assay/puzzle"
)

// keeperSampleShare can pass 1, since more than one keeper may run a sample.
func (s settled) keeperSampleShare() float64 {
	counts := s.summary.GetCounts()
	share := float64(counts.GetKeeperSamples()) / (float64(max(counts.GetOpened(), 1)) * puzzle.Samples)
	return math.Round(share*1e4) / 1e4
}

// keeperCPUPerClaim leaves out a keeper that did not answer both times, or whose count began again in between.
func (s settled) keeperCPUPerClaim() float64 {
	atSeal := map[uint64]int64{}
	var sumUs int64
	for _, e := range s.events.KeeperUsages {
		usage := e.GetKeeperUsage()
		if !usage.GetFinal() {
			atSeal[e.GetKeeper()] = usage.GetCpuUs()
		} else if before, read := atSeal[e.GetKeeper()]; read {
			sumUs += max(usage.GetCpuUs()-before, 0)
		}
	}
	return float64(sumUs/int64(max(s.summary.GetSeal().GetClaims(), 1))) / usPerMs
}
