package checks

import (
	"math"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// CoresNeeded returns the cores for samples that each keeper needs, its checkers' included, so that an epoch of so many claims
// is settled within its period although no vote covers anything. From three keepers on, one of them may be down.
func CoresNeeded(params *pb.Params, keepers int, claims float64, sampleTime time.Duration) float64 {
	const fewestToLoseOne, standIns = 3, 2
	stripes := 1.0
	if keepers >= fewestToLoseOne {
		stripes += standIns / float64(keepers-1)
	}
	window := millis(params.GetValidationMs())
	checkingTime := window - window/longestWaitDivisor + millis(params.GetEscalationMs())
	return claims * puzzle.Samples * stripes / float64(keepers) * sampleTime.Seconds() / checkingTime.Seconds()
}

// CoresNeeded is the function CoresNeeded for the last epoch in which this keeper ran samples, at the time that they took. It does not wait.
func (p *Planner) CoresNeeded() float64 { return math.Float64frombits(p.coresNeeded.Load()) }

func (p *Planner) noteCoresNeeded() {
	var cores float64
	for _, class := range p.classes {
		class.mu.Lock()
		class.reports.takeIn()
		cores += class.epoch.coresASecond * class.epoch.timed.usualSampleTime().Seconds()
		class.mu.Unlock()
	}
	if cores > 0 {
		p.coresNeeded.Store(math.Float64bits(cores))
	}
}
