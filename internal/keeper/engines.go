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
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/trust"
)

// tryEngines gets the fastest engine ready as soon as each epoch opens, so that no sample waits for its trial.
func (k *Keeper) tryEngines(ctx context.Context) error {
	missed := &misses.File{Dir: k.config.Data}
	k.inEachEpoch(ctx, func(view *ledger.View) {
		k.inEachClass(ctx, view.Summary(), func(ctx context.Context, class string) { k.runEngines(ctx, view, class, missed) })
	})
	return nil
}

// inEachEpoch runs a task on the open epoch, again and again. It waits out an upgrade, during which a view has no module.
func (k *Keeper) inEachEpoch(ctx context.Context, task func(*ledger.View)) {
	for ctx.Err() == nil {
		applied := k.latest.OnEntry.Wait()
		if view := k.core.View(); view.Upgrading() {
			wake.Sleep(ctx, time.Hour, applied)
		} else {
			task(view)
		}
	}
}

// inEachClass runs a task for each class of the open epoch. It stops them and returns once another epoch is open.
func (k *Keeper) inEachClass(ctx context.Context, open *pb.Epoch, task func(ctx context.Context, class string)) {
	epoch, end := context.WithCancel(ctx)
	var running sync.WaitGroup
	for _, class := range protocol.Classes(open) {
		running.Go(func() { task(epoch, class) })
	}
	k.awaitOtherEpoch(ctx, open)
	end()
	running.Wait()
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

// runEngines holds the trials for a class's module, and then keeps any runner going until ctx ends.
func (k *Keeper) runEngines(ctx context.Context, view *ledger.View, class string, missed trust.Store) {
	params := protocol.ClassParams(view.Summary(), class)
	compiled, _ := k.compile(ctx, view, params.GetPuzzle()) // watchModule reports a failure
	if compiled == nil {
		return
	}
	module, isModule := compiled.Puzzle(params.GetCost()).(trust.Module)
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
	if err := trust.TryInTurns(ctx, module, k.trials.inTurn); err != nil && ctx.Err() == nil {
		k.log.Warn("the fastest engine is not trusted alone, so samples take several times as long without a --runner", "reason", err)
	}
	config := k.config.Runner
	if len(config.Command) == 0 || class != k.config.RunnerClass {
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
