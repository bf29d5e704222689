package keeper

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/misses"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/trust"
)

// tryEngines gets the fastest engine ready as soon as each epoch opens, so that no sample waits for its trial.
func (k *Keeper) tryEngines(ctx context.Context) error {
	missed := &misses.File{Dir: k.config.Data}
	for ctx.Err() == nil {
		view := k.core.View()
		epoch, end := context.WithCancel(ctx)
		var running sync.WaitGroup
		running.Go(func() { k.runEngines(epoch, view, missed) })
		k.awaitOtherEpoch(ctx, view.Summary())
		end()
		running.Wait()
	}
	return nil
}

// awaitOtherEpoch returns once the open epoch has another number or other settings, or ctx has ended.
func (k *Keeper) awaitOtherEpoch(ctx context.Context, than *pb.Epoch) {
	for ctx.Err() == nil {
		revised := k.latest.OnRevision.Wait()
		if open := k.core.View().Summary(); open.GetNumber() != than.GetNumber() || !proto.Equal(open.GetParams(), than.GetParams()) {
			return
		}
		wake.Sleep(ctx, time.Hour, revised)
	}
}

// runEngines holds the trials for an epoch's module, and then keeps any runner going until ctx ends.
func (k *Keeper) runEngines(ctx context.Context, view *ledger.View, missed trust.Store) {
	params := view.Summary().GetParams()
	p, _ := load.Puzzle(ctx, params, load.From(view.Module(params.GetPuzzle()))) // watchModule reports a failure
	module, isModule := p.(trust.Module)
	if !isModule {
		return
	}
	var remembering sync.WaitGroup
	defer remembering.Wait()
	remembering.Go(func() {
		if err := trust.Remember(ctx, module, &k.runner, missed); err != nil {
			k.log.Warn("cannot keep the units that an engine got wrong", "reason", err)
		}
	})
	if err := trust.Try(ctx, module); err != nil && ctx.Err() == nil {
		k.log.Warn("the fastest engine is not trusted alone, so samples take several times as long without a --runner", "reason", err)
	}
	config := k.config.Runner
	if len(config.Command) == 0 {
		return
	}
	config.Copies = cmp.Or(config.Copies, k.workersUnder(params))
	runner.Supervise(ctx, k.log, func() error {
		return runner.WithSamples(ctx, config, module, params.GetCost(), &k.runner, func(ctx context.Context) error {
			k.log.Info("samples run in the runner", "epoch", view.Number(), "copies", config.Copies)
			<-ctx.Done()
			return context.Cause(ctx)
		})
	})
}
