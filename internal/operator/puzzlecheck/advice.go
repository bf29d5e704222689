package puzzlecheck

import (
	"context"
	"fmt"
	"math"
	"math/bits"
	"time"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/vote"
)

// The sizing of docs/security.md, for five keepers of 8 cores.
const (
	// keeperCores is their cores for samples.
	keeperCores = 35
	// slowestUnit is the longest sample with which they settle settledClaims within the default period.
	slowestUnit   = 1600 * time.Microsecond
	settledClaims = 200_000
)

// Settings are what a network should be given with the module.
type Settings struct {
	Cost     uint32 `json:"cost"`
	MinScore uint64 `json:"min_score"`
	// Fee is for the default reward of a unit.
	Fee uint64 `json:"fee"`
	// CoreScore is what one core scores in a work phase, with the module.
	CoreScore uint64 `json:"core_score"`
}

// advise sets the minimum score against dust. Half the network can split its work into claims
// of that score and open them late, which leaves keepers half a window to run all their samples:
//
//	(cores × speedup × window / unit / 2) / minimum × Samples × sample  ≤  keeperCores × window / 2
//
// The window cancels out.
func advise(unit Timing, sampleSeconds float64, runner *Speedup, options Options) *Settings {
	cores := float64(options.NetworkCores)
	if runner != nil {
		cores *= max(runner.Factor, 1)
	}
	least := uint64(min(max(math.Ceil(cores*puzzle.Samples*vote.MeanSample(unit.Seconds, sampleSeconds)/unit.Seconds/keeperCores), puzzle.Samples), puzzle.MaxScore))
	params := protocol.DefaultParams()
	params.MinScore = 1 << bits.Len64(least-1)
	return &Settings{
		Cost: unit.Cost, MinScore: params.GetMinScore(), Fee: protocol.DefaultFee(params),
		CoreScore: uint64(options.Work.Seconds() / unit.Seconds),
	}
}

func (r *Report) warn(results []wasm.Result) {
	warn := func(format string, args ...any) { r.Warnings = append(r.Warnings, fmt.Sprintf(format, args...)) }
	if r.Unit.Seconds > slowestUnit.Seconds() {
		warn("A unit takes over %v. With half the weight silent, five 8-core keepers then settle only %.0f claims within the default period.",
			slowestUnit, settledClaims*slowestUnit.Seconds()/vote.MeanSample(r.Unit.Seconds, r.SampleSeconds))
	}
	if power, known := growthPower(r.Growth); known && math.Abs(power-1) > 0.5 {
		warn("Steps grow as the cost to the power %.1f. A change of cost scales weights as if they grew in proportion, so they will take some epochs to follow.", power)
	}
	fewest, most := r.Unit.Steps, r.Unit.Steps
	for _, result := range results {
		fewest, most = min(fewest, result.Steps), max(most, result.Steps)
	}
	if most > 2*fewest {
		warn("Units take from %d to %d steps. A host gains more by skipping the dearest ones than the odds assume: give all units the same work.", fewest, most)
	}
	if r.Advice.CoreScore < r.Advice.MinScore {
		warn("A host with no runner needs %d cores to reach the minimum score. If the network is smaller than assumed, give --network-cores.",
			r.Advice.MinScore/max(r.Advice.CoreScore, 1)+1)
	}
}

// WindowWarning says so if one core like this machine's could not do an average host's checks in half the validation window.
func WindowWarning(ctx context.Context, module *wasm.Module, p *pb.Params) (string, error) {
	unit, err := timeUnit(ctx, module.TryUnit, p.GetCost())
	if err != nil {
		return "", err
	}
	confirmed, err := timeUnit(ctx, module.TryConfirmed, p.GetCost())
	if err != nil {
		return "", err
	}
	sample := vote.MeanSample(unit.Seconds, confirmed.Seconds)
	needed := time.Duration(sample * committee.Slots * vote.Window * float64(time.Second))
	if window := time.Duration(p.GetValidationMs()) * time.Millisecond; needed <= window/2 {
		return "", nil
	}
	return fmt.Sprintf("A sample takes %.1f ms to check here, so an average host's checks take one core %v, which is over half the validation window. "+
		"Hosts that are late lose pay: lower --cost or lengthen --validation.", 1000*sample, needed.Round(time.Second)), nil
}

// growthPower returns the power of the cost by which steps grow between the two highest costs.
func growthPower(growth []Timing) (power float64, known bool) {
	if len(growth) < 2 {
		return 0, false
	}
	low, high := growth[len(growth)-2], growth[len(growth)-1]
	return math.Log(float64(high.Steps)/float64(low.Steps)) / math.Log(float64(high.Cost)/float64(low.Cost)), true
}
