package operator

import (
	"context"
	"errors"
	"math"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
)

const (
	// effortSample is how long a puzzle is timed for, and effortLimit when one that has finished no unit is given up.
	effortSample = 100 * time.Millisecond
	effortLimit  = 10 * time.Second
)

// efforts has the seconds that one of each puzzle's cost takes on this machine. It lacks those that were not timed.
type efforts map[string]float64

// timeEfforts times the puzzles of some settings. It leaves out one that cannot run, so that a network can always leave it.
func timeEfforts(ctx context.Context, source load.Source, settings ...*pb.Params) efforts {
	timed := efforts{}
	for _, p := range settings {
		if timed[p.GetPuzzle()] > 0 {
			continue
		}
		if seconds, err := timeUnit(ctx, source, p); err == nil {
			timed[p.GetPuzzle()] = seconds / float64(p.GetCost())
		}
	}
	return timed
}

// timeUnit returns the least of several times, as other programs can only add to them.
func timeUnit(ctx context.Context, source load.Source, p *pb.Params) (seconds float64, _ error) {
	work, err := load.Puzzle(ctx, p, source)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, effortLimit)
	defer cancel()
	count := 1
	if p.GetPuzzle() == puzzle.KindChain {
		count = puzzle.Lanes
	}
	units, outputs := make([]puzzle.Unit, count), make([]puzzle.Output, count)
	seconds = math.Inf(1)
	for began := time.Now(); math.IsInf(seconds, 1) || time.Since(began) < effortSample; {
		start := time.Now()
		if err := puzzle.Compute(ctx, work, units, outputs); err != nil {
			return 0, err
		}
		if puzzle.IsModule(p.GetPuzzle()) && puzzle.Failed(outputs[0][:]) {
			return 0, errors.New("the unit failed")
		}
		seconds = min(seconds, time.Since(start).Seconds()/float64(count))
	}
	return seconds, nil
}

// rewardRate returns what q pays for the work in one of p's cost. It is NaN if their puzzles cannot be compared.
func (e efforts) rewardRate(p, q *pb.Params) float64 {
	rate := float64(q.GetRewardPerUnit()) / float64(q.GetCost())
	switch ours, theirs := e[p.GetPuzzle()], e[q.GetPuzzle()]; {
	case p.GetPuzzle() == q.GetPuzzle():
		return rate
	case ours == 0 || theirs == 0:
		return math.NaN()
	default:
		return rate * ours / theirs
	}
}
