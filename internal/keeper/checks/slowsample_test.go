package checks

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// twoEngines is a puzzle whose units take one time to run, and another to confirm.
type twoEngines struct {
	puzzle.Puzzle
	run, confirm time.Duration
	compiled     bool
}

func (e twoEngines) Compute(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) error {
	wake.Sleep(ctx, e.run, nil)
	outputs[0] = e.Unit(units[0].Job, units[0].Index)
	return ctx.Err()
}

func (e twoEngines) Confirmed() puzzle.Batcher { return twoEngines{Puzzle: e.Puzzle, run: e.confirm} }
func (e twoEngines) Compiled() bool            { return e.compiled }
func (twoEngines) Effort() uint64              { return 1 }

func TestOnlyAUnitThatIsSlowWhenCompiledIsGivenUp(t *testing.T) {
	testmode.Full(t)
	const over = puzzle.UnitLimit + time.Second
	decided, givenUp := [...]pb.Outcome{upheld, rejected}, [...]pb.Outcome{abandoned, abandoned}
	for name, c := range map[string]struct {
		engines twoEngines
		want    [2]pb.Outcome
	}{
		"slow to confirm":       {twoEngines{run: 50 * ms, confirm: over, compiled: true}, decided},
		"very slow to confirm":  {twoEngines{run: puzzle.UnitLimit - time.Second, confirm: time.Minute, compiled: true}, decided},
		"slow with no compiler": {twoEngines{run: over, confirm: time.Minute}, decided},
		"slow in every engine":  {twoEngines{run: over, confirm: time.Minute, compiled: true}, givenUp},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// Of two hosts, the last does no work.
				w := newWorld(t, 3, equalWeights(2), 1)
				e := w.Open().Summary()
				work, err := puzzle.New(e.GetParams().GetPuzzle(), e.GetParams().GetCost())
				if err != nil {
					t.Fatal(err)
				}
				c.engines.Puzzle = work
				for _, k := range w.keepers {
					w.next(k)
					k.classes[0].epoch.checker = vote.CheckerOf(c.engines, w.Hosts[0].Network, e)
				}
				w.open(w.Hosts)
				for w.Settled == nil && w.now < time.Hour {
					w.step()
				}
				w.wantEnding(c.want[:]...)
			})
		})
	}
}
