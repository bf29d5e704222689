// Package checks times the puzzle work of checking claims, with no network.
package checks

import (
	"context"
	"math"
	"time"

	"kestrelgrid.example/assay/puzzle"
)

const (
	timingRounds = 20
	minRound     = 20 * time.Millisecond
)

// SampleSeconds returns how long one core takes for one sample, by the path
// that validators use. It takes the best of several rounds, because other work
// on the machine can only slow a round down.
func SampleSeconds(ctx context.Context, p puzzle.Puzzle) (float64, error) {
	units, outputs := make([]puzzle.Unit, puzzle.Samples), make([]puzzle.Output, puzzle.Samples)
	best := math.Inf(1)
	for range timingRounds {
		samples, start := 0, time.Now()
		for time.Since(start) < minRound {
			if err := puzzle.Compute(ctx, p, units, outputs); err != nil {
				return 0, err
			}
			samples += len(units)
		}
		best = min(best, time.Since(start).Seconds()/float64(samples))
	}
	return best, nil
}
