package keeper

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/engines"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// tryEngines gets the fastest engine ready as soon as each epoch opens, so that no sample waits for its trial.
func (k *Keeper) tryEngines(ctx context.Context) error {
	k.inEachEpoch(ctx, func(view *ledger.View) {
		k.checkers.Announce(view)
		k.inEachClass(ctx, view.Summary(), func(ctx context.Context, class string) {
			params := protocol.ClassParams(view.Summary(), class)
			compiled, _ := k.compile(ctx, view, params.GetPuzzle()) // watchModule reports a failure
			own := engines.Engines{
				Runner: &k.runner, RunnerConfig: k.config.Runner, RunnerClass: k.config.RunnerClass, Missed: &k.missed,
				InTurn: k.jobs.yielding(k.trials.inTurn), Logger: k.log,
			}
			if compiled != nil {
				own.Run(ctx, class, compiled, params.GetCost(), k.workersUnder(params))
			}
		})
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
