package operator

import (
	"context"
	"errors"
	"math"
	"time"

	"kestrelgrid.example/assay/internal/operator/puzzlecheck"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
)

// effortLimit is when a puzzle that has finished no unit is given up.
const effortLimit = 10 * time.Second

// efforts has the seconds that one of each puzzle's cost takes on this machine. It lacks those that were not timed.
type efforts map[string]float64

// timeEfforts times the puzzles of some settings. It leaves out one that cannot run, so that a network can always leave it.
func timeEfforts(ctx context.Context, source load.Source, settings ...*pb.Params) efforts {
	timed := efforts{}
	for _, p := range settings {
		if timed[p.GetPuzzle()] > 0 {
			continue
		}
		if seconds, err := secondsAUnit(ctx, source, p); err == nil {
			timed[p.GetPuzzle()] = seconds / float64(p.GetCost())
		}
	}
	return timed
}

func secondsAUnit(ctx context.Context, source load.Source, p *pb.Params) (seconds float64, _ error) {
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
	took, err := puzzlecheck.LeastTime(func() error { return puzzle.Compute(ctx, work, units, outputs) })
	if err == nil && puzzle.IsModule(p.GetPuzzle()) && puzzle.Failed(outputs[0][:]) {
		err = errors.New("the unit failed")
	}
	return took.Seconds() / float64(count), err
}

// rewardRate returns what q, at a reward for each unit, pays for the work in one of p's cost. It is NaN if their puzzles cannot be compared.
func (e efforts) rewardRate(p, q *pb.Params, perUnit float64) float64 {
	rate := perUnit / float64(q.GetCost())
	switch ours, theirs := e[p.GetPuzzle()], e[q.GetPuzzle()]; {
	case p.GetPuzzle() == q.GetPuzzle():
		return rate
	case ours == 0 || theirs == 0:
		return math.NaN()
	default:
		return rate * ours / theirs
	}
}
