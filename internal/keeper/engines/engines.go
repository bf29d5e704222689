// Package engines gets a machine's fastest engine and its runner ready for a class's samples. Keepers and checkers use it alike.
package engines

import (
	"cmp"
	"context"
	"log/slog"
	"sync"

	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/puzzle/wasm"
)

// Engines are one machine's.
type Engines struct {
	// Runner is the program that RunnerConfig starts for the module of RunnerClass, if it has a command.
	Runner       *trust.Runner
	RunnerConfig runner.Config
	RunnerClass  string
	Missed       *Missed
	// InTurn decides when each unit of a trial runs.
	InTurn trust.InTurn
	Logger *slog.Logger
}

// Run holds the trials for a class's module, and then keeps any runner going until ctx ends. So many workers run its samples.
func (e *Engines) Run(ctx context.Context, class string, compiled *wasm.Module, cost uint32, workers int) {
	module, isModule := compiled.Puzzle(cost).(trust.Module)
	if !isModule {
		return
	}
	var remembering sync.WaitGroup
	defer remembering.Wait()
	remembering.Go(func() {
		if err := e.Missed.remember(ctx, module, e.Runner); err != nil {
			e.Logger.Warn("cannot keep what is known of the engines", "reason", err)
		}
	})
	if err := trust.TryInTurns(ctx, module, workers, e.InTurn); err != nil && ctx.Err() == nil {
		e.Logger.Warn("the fastest engine is not trusted alone, so samples take several times as long without a --runner", "reason", err)
	}
	config := e.RunnerConfig
	if len(config.Command) == 0 || class != e.RunnerClass {
		return
	}
	config.Copies = cmp.Or(config.Copies, workers)
	runner.Supervise(ctx, e.Logger, func() error {
		return runner.WithSamples(ctx, config, module, cost, e.Runner, func(ctx context.Context) error {
			e.Logger.Info("samples run in the runner", "copies", config.Copies)
			<-ctx.Done()
			return context.Cause(ctx)
		})
	})
}
