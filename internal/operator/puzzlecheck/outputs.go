package puzzlecheck

import (
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/support/stopwatch"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/wasm"
)

// trialJob is fixed, so that an author who is told of a unit can run it again.
var trialJob = puzzle.Job(sha256.Sum256([]byte("assay puzzle check")))

// runMany runs the first units of trialJob on all cores: as many as take one core a few seconds.
func runMany(ctx context.Context, module *wasm.Module, unit Timing) ([]wasm.Result, error) {
	const seconds, fewest, most = 4, 16, 4096
	results := make([]wasm.Result, int(min(max(seconds/unit.Seconds, fewest), most)))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range results {
		group.Go(func() (err error) {
			results[i], err = module.TryUnit(ctx, trialJob, uint64(i), unit.Cost)
			return err
		})
	}
	return results, group.Wait()
}

// checkOutputs refuses outputs that are easy to guess. A claim commits only to their first bytes.
func checkOutputs(results []wasm.Result, cost uint32) error {
	// Among 4,096 even 32-bit numbers, three repeats have a chance of about one in a billion.
	const mostRepeats = 2
	distinct := map[[puzzle.ShortSize]byte]bool{}
	for _, result := range results {
		distinct[[puzzle.ShortSize]byte(result.Output[:])] = true
	}
	if len(results)-len(distinct) > mostRepeats {
		return fmt.Errorf("at cost %d, the outputs of %d units begin in only %d ways, so a host could guess them: end the unit with a hash of its result",
			cost, len(results), len(distinct))
	}
	return nil
}

// repeat runs some of the units again, each in two engines.
func repeat(ctx context.Context, module *wasm.Module, cost uint32, results []wasm.Result) error {
	const fewest = 8
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, first := range results[:max(len(results)/wasm.ConfirmEffort, fewest)] {
		group.Go(func() error {
			again, err := module.TryConfirmed(ctx, trialJob, uint64(index), cost)
			if err == nil && again != first {
				return fmt.Errorf("unit %d gave %x in %d steps, and %x in %d when it ran again: this machine or the runtime is faulty",
					index, first.Output, first.Steps, again.Output, again.Steps)
			}
			return err
		})
	}
	return group.Wait()
}

// Speedup is how one copy of a runner compares with the module on one core.
type Speedup struct {
	Seconds float64 `json:"seconds"`
	Factor  float64 `json:"speedup"`
}

// tryRunner tests a runner as a host does, and then compares it on all the units that the module has run.
func tryRunner(ctx context.Context, command []string, module *wasm.Module, unit Timing, results []wasm.Result) (*Speedup, error) {
	r, err := runner.Start(ctx, runner.Config{Command: command, Copies: 1}, module.Puzzle(unit.Cost), unit.Cost)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	ctx, cancel := context.WithTimeout(ctx, runner.StartLimit)
	defer cancel()
	outputs := make([]byte, len(results)*puzzle.OutputSize)
	watch := stopwatch.Start()
	if err := r.Work(ctx, trialJob, 0, outputs); err != nil {
		return nil, err
	}
	seconds := watch.Elapsed().Seconds() / float64(len(results))
	for i, result := range results {
		if got := puzzle.Output(outputs[i*puzzle.OutputSize:]); got != result.Output {
			return nil, fmt.Errorf("%w: for unit %d of job %x at cost %d it gave %x, and the module gives %x",
				runner.ErrWrong, i, trialJob, unit.Cost, got, result.Output)
		}
	}
	return &Speedup{Seconds: seconds, Factor: unit.Seconds / seconds}, nil
}
