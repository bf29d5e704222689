package puzzlecheck

import (
	"context"
	"fmt"
	"math"
	"time"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/vote"
)

// The sizing of docs/security.md.
const (
	// keepers are those of six that work while one is down.
	keepers = 5
	// usualCores is what each keeper has unless it needs more. It leaves one for other work than samples.
	usualCores = 8
	// checkingSeconds is the time that keepers have for samples, with the default validation and escalation windows.
	checkingSeconds = 1125
	// The minimum score is at most this share of one core's, so that its second early post counts.
	highestMinimum = 2.0 / 3
)

// Settings are what a network should be given with the module.
type Settings struct {
	Cost      uint32 `json:"cost"`
	MinScore  uint64 `json:"min_score"`
	MaxClaims uint32 `json:"max_claims"`
	// Fee is for the default reward of a unit.
	Fee uint64 `json:"fee"`
	// CoreScore is what one core scores in a work phase, with the module.
	CoreScore uint64 `json:"core_score"`
	// KeeperCores is what each of five keepers needs to run all samples of MaxClaims claims within the period.
	KeeperCores uint32 `json:"keeper_cores"`
}

// Advise gives the list a place for every claim that work can make, so that dust displaces nobody, and keepers the cores to check
// a full list alone. At worst, half of all cores claim one by one, and the other half split their work into claims of the minimum.
// journal/dust.md has the reasons.
func Advise(unit Timing, sampleSeconds float64, runner *Speedup, options Options) *Settings {
	speedup := 1.0
	if runner != nil {
		speedup = max(runner.Factor, 1)
	}
	coreScore, halfCores := options.Work.Seconds()/unit.Seconds, float64(options.NetworkCores)/2
	dustUnits := halfCores * coreScore * speedup
	// minimumFor returns the lowest minimum score at which there are no more than so many claims.
	minimumFor := func(claims float64) float64 { return dustUnits / max(claims-halfCores, 1) }

	claimSeconds := puzzle.Samples * vote.MeanSample(unit.Seconds/speedup, sampleSeconds)
	usualClaims := math.Floor(keepers * (usualCores - 1) * checkingSeconds / claimSeconds)
	least := min(powerOfTwoAbove(minimumFor(usualClaims)), math.Floor(highestMinimum*coreScore))
	if halfCores < protocol.MaxClaims {
		least = max(least, math.Ceil(minimumFor(protocol.MaxClaims)))
	}

	params := protocol.DefaultParams()
	params.MinScore = uint64(min(max(least, puzzle.Samples), puzzle.MaxScore))
	claims := math.Ceil(halfCores + dustUnits/float64(params.GetMinScore()))
	claims = min(max(claims, min(usualClaims, float64(params.GetMaxClaims()))), protocol.MaxClaims)
	return &Settings{
		Cost: unit.Cost, MinScore: params.GetMinScore(), MaxClaims: uint32(claims), Fee: protocol.DefaultFee(params), CoreScore: uint64(coreScore),
		KeeperCores: max(uint32(math.Ceil(claims*claimSeconds/checkingSeconds/keepers))+1, usualCores),
	}
}

func powerOfTwoAbove(x float64) float64 { return math.Exp2(math.Ceil(math.Log2(x))) }

func (r *Report) warn(results []wasm.Result) {
	warn := func(format string, args ...any) { r.Warnings = append(r.Warnings, fmt.Sprintf(format, args...)) }
	if r.Advice.KeeperCores > usualCores {
		warn("With keepers of fewer than %d cores, a cartel that splits its work and casts no vote can make epochs late.", r.Advice.KeeperCores)
	}
	if r.Advice.MaxClaims == protocol.MaxClaims && r.Advice.CoreScore >= r.Advice.MinScore {
		warn("The list of claims is as long as it can be, so the smallest hosts may find no place.")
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
