package puzzlecheck

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/support/stopwatch"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
)

// targetUnit is the time of a unit at the advised cost. It leaves keepers that are
// slower than this machine within slowestUnit.
const targetUnit = time.Millisecond

// Timing is what a unit takes at one cost, on one core.
type Timing struct {
	Cost    uint32  `json:"cost"`
	Seconds float64 `json:"seconds"`
	Steps   uint64  `json:"steps"`
	Memory  uint32  `json:"memory_bytes"`
}

// measure times a unit at a cost, or at the one that it chooses if that is 0, and at some costs around it.
func (r *Report) measure(ctx context.Context, module *wasm.Module, cost uint32) (err error) {
	at := func(cost uint32) (Timing, error) { return timeUnit(ctx, module.TryUnit, cost) }
	if cost == 0 {
		r.Unit, err = chooseCost(at)
	} else {
		r.Unit, err = at(cost)
	}
	if err != nil {
		return err
	}
	sample, err := timeUnit(ctx, module.TryConfirmed, r.Unit.Cost)
	if err != nil {
		return err
	}
	r.SampleSeconds = sample.Seconds
	chosen := uint64(r.Unit.Cost)
	for _, other := range slices.Compact([]uint64{max(chosen/4, 1), max(chosen/2, 1), chosen, min(2*chosen, math.MaxUint32)}) {
		if other == chosen {
			r.Growth = append(r.Growth, r.Unit)
		} else if timing, err := at(uint32(other)); err == nil {
			r.Growth = append(r.Growth, timing)
		}
	}
	return nil
}

// tryFunc runs one unit, in one engine or in two.
type tryFunc func(ctx context.Context, job puzzle.Job, index uint64, cost uint32) (wasm.Result, error)

func timeUnit(ctx context.Context, try tryFunc, cost uint32) (Timing, error) {
	var result wasm.Result
	took, err := LeastTime(func() (err error) {
		result, err = try(ctx, trialJob, 0, cost)
		return err
	})
	return Timing{Cost: cost, Seconds: took.Seconds(), Steps: result.Steps, Memory: result.Memory}, err
}

// LeastTime returns the least of several times that run takes, as other programs can only add to them.
func LeastTime(run func() error) (time.Duration, error) {
	const mostRuns, enough = 100, 100 * time.Millisecond
	least, began := time.Duration(math.MaxInt64), time.Now()
	for runs := 0; runs == 0 || runs < mostRuns && time.Since(began) < enough; runs++ {
		watch := stopwatch.Start()
		if err := run(); err != nil {
			return 0, err
		}
		least = min(least, watch.Elapsed())
	}
	return least, nil
}

// chooseCost returns the timing of about the highest cost whose unit takes at most
// targetUnit. If even the lowest cost that works takes longer, it returns that one.
func chooseCost(at func(cost uint32) (Timing, error)) (Timing, error) {
	best, err := lowestCost(at)
	if err != nil || best.Seconds > targetUnit.Seconds() {
		return best, err
	}
	lowest := best
	// The cost doubles until it is too high, and then the gap is halved down to a sixteenth.
	const precision = 16
	for tooHigh := uint64(math.MaxUint32 + 1); ; {
		low := uint64(best.Cost)
		if tooHigh-low <= max(low/precision, 1) {
			break
		}
		next := min(2*low, (low+tooHigh)/2)
		timing, err := at(uint32(next))
		if err == nil && timing.Seconds <= targetUnit.Seconds() {
			best = timing
		} else {
			tooHigh = next
		}
	}
	if best.Steps == lowest.Steps {
		return lowest, nil // the cost changes nothing
	}
	return best, nil
}

// lowestCost returns the timing of the first power of two that works, as a module may trap on too small a cost.
func lowestCost(at func(cost uint32) (Timing, error)) (Timing, error) {
	const highest = 1 << 10
	timing, first := at(1)
	err := first
	for cost := uint32(2); cost <= highest && errors.Is(err, wasm.ErrTrap); cost *= 2 {
		timing, err = at(cost)
	}
	if err != nil {
		return Timing{}, first
	}
	return timing, nil
}
