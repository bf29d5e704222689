package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"runtime"

	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/vote"
)

// withRunner calls use once the auditor's runner, if it has one for the class and the epoch allows it, has passed its trial.
func (r *replay) withRunner(ctx context.Context, class string, work puzzle.Puzzle, use func() error) error {
	module, isModule := work.(trust.Module)
	summary, config := protocol.InClass(r.settled.Summary(), class), r.Runner
	if !isModule || len(config.Command) == 0 || class != r.RunnerClass || vote.Bonded(summary) == vote.All() {
		return use()
	}
	config.Copies = cmp.Or(config.Copies, runtime.GOMAXPROCS(0))
	err := runner.WithSamples(ctx, config, module, summary.GetParams().GetCost(), r.trusted, func(context.Context) error {
		r.tally.usedRunner = true
		return use()
	})
	if errors.Is(err, trust.ErrSlower) {
		return use()
	}
	return err
}

// compute returns the right outputs of some samples. Without a runner, all of a module's come from two engines.
func (r *replay) compute(ctx context.Context, work puzzle.Puzzle, samples []trust.Sample) ([]puzzle.Output, error) {
	outputs := make([]puzzle.Output, len(samples))
	if r.trusted.Runs(work) {
		return outputs, trust.Compute(ctx, work, r.trusted, samples, outputs)
	}
	units := make([]puzzle.Unit, len(samples))
	for i, s := range samples {
		units[i] = s.Unit
	}
	return outputs, puzzle.Compute(ctx, puzzle.Confirmed(work), units, outputs)
}

// excuseFor says how an honest keeper can have found a wrong sample right, or returns "" if none can.
func excuseFor(ctx context.Context, work puzzle.Puzzle, s trust.Sample) string {
	if s.Confirm {
		return ""
	}
	const mayRunAlone = ". No bond rests on that sample, so the keeper may have run it in one engine"
	var output [1]puzzle.Output
	err := puzzle.Compute(ctx, work, []puzzle.Unit{s.Unit}, output[:])
	if err == nil && bytes.HasPrefix(output[0][:], s.Opened) {
		return mayRunAlone + ", and the fastest one here gives the opened output too: it has a bug, so the module should be replaced"
	}
	return mayRunAlone + ". No engine here gives the opened output: the keeper is faulty, or shares a wrong runner or processor with the claimant"
}
