package trust

import (
	"bytes"
	"context"
	"errors"
	"time"

	"kestrelgrid.example/assay/puzzle"
)

// Sample is one unit of a claim that is to be checked.
type Sample struct {
	puzzle.Unit
	// Confirm asks for two engines, whatever one gives.
	Confirm bool
	// InModule asks for one of the module's own engines at least, so that a runner's word is not enough.
	InModule bool
	// Own marks a sample of the machine's own claim, which needs no trial. To open one that is wrong but unbonded costs what withholding it would.
	Own bool
	// Opened is the start of the claimant's output, if that is known. Any other output is confirmed.
	Opened []byte
}

// takes reports whether one engine's word for an output will do.
func (s Sample) takes(output puzzle.Output) bool {
	return !s.Confirm && bytes.HasPrefix(output[:], s.Opened)
}

// Compute sets outputs[i] to the output of samples[i], in as few engines as it may. The runner may be nil.
// It stops at the first sample for which this machine has no result.
func Compute(ctx context.Context, p puzzle.Puzzle, runner *Runner, samples []Sample, outputs []puzzle.Output) error {
	answers := runner.answer(ctx, p, samples)
	for i, s := range samples {
		if answers != nil {
			// A runner is never one of the two engines, since it may be the compiler under another name.
			s.Confirm = !s.takes(answers[i])
			if !s.Confirm && !s.InModule {
				outputs[i] = answers[i]
				continue
			}
			s.Opened = answers[i][:] // one engine outvotes no runner
		}
		var err error
		start := time.Now()
		if outputs[i], err = computeInModule(ctx, p, s); err != nil {
			return err
		}
		if !s.Confirm {
			runner.programFor(p).noteModule(time.Since(start))
		}
		if answers != nil && answers[i] != outputs[i] {
			runner.Outvote(p, s.Unit)
			return Compute(ctx, p, nil, samples, outputs)
		}
	}
	return nil
}

func computeInModule(ctx context.Context, p puzzle.Puzzle, s Sample) (puzzle.Output, error) {
	engine := trusted(p, s)
	if engine == nil {
		return confirm(ctx, p, s.Unit)
	}
	var output [1]puzzle.Output
	err := puzzle.ConfirmWithinLimit(ctx, p, s.Unit, func(ctx context.Context) error {
		return puzzle.Compute(ctx, engine, []puzzle.Unit{s.Unit}, output[:])
	})
	if ctx.Err() != nil || errors.Is(err, puzzle.ErrSlow) || err == nil && s.takes(output[0]) {
		return output[0], err
	}
	return confirm(ctx, p, s.Unit)
}

func confirm(ctx context.Context, p puzzle.Puzzle, unit puzzle.Unit) (puzzle.Output, error) {
	var output [1]puzzle.Output
	err := puzzle.ConfirmWithinLimit(ctx, p, unit, func(ctx context.Context) error {
		return puzzle.Compute(ctx, puzzle.Confirmed(p), []puzzle.Unit{unit}, output[:])
	})
	return output[0], err
}
