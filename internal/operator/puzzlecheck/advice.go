package puzzlecheck

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/keeper/checks"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/vote"
)

// The sizing of docs/security.md.
const (
	keepers = 6
	// MachineCores is what a keeper or a checker has. A keeper leaves one for other work than samples.
	MachineCores = 8
	// The minimum score is at most this share of one core's, so that its second early post counts.
	highestMinimum = 2.0 / 3
	// committeeSamples is what a claim's first committee runs.
	committeeSamples = committee.Slots * vote.Window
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
	// KeeperCores is what each keeper needs to run all samples of MaxClaims claims within the period, with one of six down.
	KeeperCores uint32 `json:"keeper_cores"`
	// Checkers is how many machines give each keeper those, if it and they have [MachineCores].
	Checkers uint32 `json:"checkers_for_each_keeper"`
	// ValidationMs is the default, unless hosts need longer for their checks.
	ValidationMs int64 `json:"validation_ms"`
}

// Advise gives the list a place for every claim that work can make, so that dust displaces nobody. Validators get the time for those, and
// keepers the cores to check a full list alone. At worst, half of all cores split their work into claims of the minimum, beside the hosts.
// journal/dust.md has the reasons.
func Advise(unit Timing, sampleSeconds float64, runner *Speedup, options Options) *Settings {
	speedup := 1.0
	if runner != nil {
		speedup = max(runner.Factor, 1)
	}
	params, cores := protocol.DefaultParams(), float64(options.NetworkCores)
	hosts := options.hosts()
	coreScore := options.Work.Seconds() / unit.Seconds
	dustUnits := cores / 2 * coreScore * speedup
	// minimumFor returns the lowest minimum score at which there are no more than so many claims.
	minimumFor := func(claims float64) float64 { return dustUnits / max(claims-hosts, 1) }

	sample := vote.MeanSample(unit.Seconds/speedup, sampleSeconds)
	keeperCores := func(claims float64) float64 { return checks.CoresNeeded(params, keepers, claims, seconds(sample)) }
	// A host of one core checks its own claim first, with no runner. Duties go by weight, so each claim gives every core as much to do.
	own, dutyAClaim := puzzle.Samples*vote.MeanSample(unit.Seconds, sampleSeconds), committeeSamples*sample/cores
	window := time.Duration(params.GetValidationMs()) * time.Millisecond
	usualClaims := math.Floor((MachineCores - 1) / keeperCores(1))
	least := powerOfTwoAbove(minimumFor(min(usualClaims, (window.Seconds()-own)/dutyAClaim)))
	least = min(max(least, puzzle.Samples), math.Floor(highestMinimum*coreScore))
	if hosts < protocol.MaxClaims {
		least = max(least, math.Ceil(minimumFor(protocol.MaxClaims)))
	}
	params.MinScore = uint64(min(max(least, 1), puzzle.MaxScore))

	claims := min(math.Ceil(hosts+dustUnits/float64(params.GetMinScore())), protocol.MaxClaims)
	// The hosts' own claims must fit half the window, as `assay host test` asks.
	needed := seconds(max(own+claims*dutyAClaim, 2*min(hosts, claims)*dutyAClaim))
	params.ValidationMs = max(window, (needed + time.Minute - 1).Truncate(time.Minute)).Milliseconds()
	claims = max(claims, min(usualClaims, float64(params.GetMaxClaims())))
	each := max(uint32(math.Ceil(keeperCores(claims)))+1, MachineCores)
	return &Settings{
		Cost: unit.Cost, MinScore: params.GetMinScore(), MaxClaims: uint32(claims), Fee: protocol.DefaultFee(params), CoreScore: uint64(coreScore),
		KeeperCores: each, Checkers: (each - 1) / MachineCores, ValidationMs: params.GetValidationMs(),
	}
}

func (o Options) hosts() float64 { return cmp.Or(float64(o.Hosts), float64(o.NetworkCores)/2) }

// TrialTime returns how long an engine's trial takes one core.
func (r *Report) TrialTime() time.Duration {
	return seconds(trust.TrialUnits * r.SampleSeconds).Round(time.Second)
}

// warnOfTrials says so if hosts that have not had their trials, and run every sample in two engines, would miss the window.
func (r *Report) warnOfTrials(options Options) {
	duty := seconds(options.hosts() * committeeSamples * r.SampleSeconds / float64(options.NetworkCores))
	if duty.Milliseconds() > r.Advice.ValidationMs {
		r.Warnings = append(r.Warnings, fmt.Sprintf("Until its trial ends, a host is too slow for its checks, and loses up to a fifth of its pay. "+
			"So before the first epoch with this module, hold the network while hosts run, for %v divided by the smallest one's cores.", r.TrialTime()))
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func powerOfTwoAbove(x float64) float64 { return math.Exp2(math.Ceil(math.Log2(x))) }

func (r *Report) warn(results []wasm.Result) {
	warn := func(format string, args ...any) { r.Warnings = append(r.Warnings, fmt.Sprintf(format, args...)) }
	if r.Advice.Checkers > 0 {
		warn("If a keeper and its checkers have fewer than %d cores together, a cartel that splits its work and casts no vote can make epochs late.", r.Advice.KeeperCores)
	}
	if r.Advice.CoreScore < puzzle.Samples {
		warn("Scores and weights are whole units, so rounding costs a host of one core over 1%% of its pay. Lengthen --work or lower --cost.")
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
	needed := seconds(sample * committeeSamples)
	halfWindow := time.Duration(p.GetValidationMs()) * time.Millisecond / 2
	if needed <= halfWindow {
		return "", nil
	}
	return fmt.Sprintf("A sample takes %.1f ms to check here, so an average host's checks take one core %v, which is over half the validation window. "+
		"Unless hosts have %d cores on average, they may be late and lose pay: then lower --cost or lengthen --validation.",
		1000*sample, needed.Round(time.Second), int64(needed/max(halfWindow, 1))+1), nil
}

// growthPower returns the power of the cost by which steps grow between the two highest costs.
func growthPower(growth []Timing) (power float64, known bool) {
	if len(growth) < 2 {
		return 0, false
	}
	low, high := growth[len(growth)-2], growth[len(growth)-1]
	return math.Log(float64(high.Steps)/float64(low.Steps)) / math.Log(float64(high.Cost)/float64(low.Cost)), true
}
