package runner

import (
	"context"
	"fmt"
	"time"

	"kestrelgrid.example/assay/internal/support/stopwatch"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/trust"
)

// Units is a [trust.Ask]. It sends one copy a request for each unit, many at a time, and allows it [puzzle.UnitLimit] for each answer.
// If ctx ends, the runner stays usable. After any other error it is of no more use.
func (r *Runner) Units(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) (time.Duration, error) {
	var p *process
	select {
	case p = <-r.idle:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	requests, answers := make([]request, len(units)), make([]byte, len(units)*puzzle.OutputSize)
	for i, unit := range units {
		requests[i] = request{unit.Job, r.cost, unit.Index, 1}
	}
	watch, answered := stopwatch.Start(), make(chan error, 1)
	go func() {
		// To cut a request short would kill the copy, so it outlasts the caller.
		limited, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
		defer cancel(nil)
		slow := time.AfterFunc(puzzle.UnitLimit, func() { cancel(puzzle.ErrSlow) })
		defer slow.Stop()
		p.heard = func() { slow.Reset(puzzle.UnitLimit) }
		answered <- p.ask(limited, answers, requests...)
		p.heard = nil
		r.idle <- p
	}()
	select {
	case err := <-answered:
		for i := range units {
			outputs[i] = puzzle.Output(answers[i*puzzle.OutputSize:])
		}
		return watch.Elapsed(), err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// EndOnFailure returns ask, with each failure of the program also given to end.
func EndOnFailure(ask trust.Ask, end context.CancelCauseFunc) trust.Ask {
	return func(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) (time.Duration, error) {
		took, err := ask(ctx, units, outputs)
		if err != nil && ctx.Err() == nil {
			end(err)
		}
		return took, err
	}
}

// WithSamples starts a program, and has it run a module's samples for as long as use runs.
// The context that use gets ends if the program fails. If that does not start or pass its trial, use is not called.
func WithSamples(ctx context.Context, config Config, m trust.Module, cost uint32, known *trust.Runner, use func(context.Context) error) error {
	program, err := Start(ctx, config, m.Confirmed(), cost)
	if err != nil {
		return err
	}
	defer program.Close()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	if err := known.Admit(ctx, m, EndOnFailure(program.Units, end)); err != nil {
		return fmt.Errorf("the runner's trial: %w", err)
	}
	return use(ctx)
}
