package keeper

import (
	"context"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/wasm"
)

// watchModule tries each epoch's modules as soon as the epoch opens, and reports one that fails.
// Nothing else would show a keeper that, since honest hosts open no claim on which it fails.
func (k *Keeper) watchModule(ctx context.Context) error {
	k.inEachEpoch(ctx, func(view *ledger.View) { k.reportModules(ctx, view) })
	return nil
}

// reportModules returns once the epoch is over. Its classes are tried side by side, so that a slow module hides no broken one.
func (k *Keeper) reportModules(ctx context.Context, view *ledger.View) {
	var unproven atomic.Int32
	unproven.Store(int32(len(protocol.Classes(view.Summary()))))
	k.inEachClass(ctx, view.Summary(), func(ctx context.Context, class string) {
		err := k.tryModule(ctx, view, class)
		switch {
		case ctx.Err() != nil:
		case err != nil:
			k.metrics.ModuleFails.Set(1)
			k.log.Error("the module fails, so hosts lose claims; order another puzzle or cost with `assay params` or `assay class set`",
				"epoch", view.Number(), "class", protocol.ClassName(class), "reason", err)
		case unproven.Add(-1) == 0:
			k.metrics.ModuleFails.Set(0)
		}
	})
}

// tryModule runs as many units as a claim has samples, picked from those of a host of average weight.
func (k *Keeper) tryModule(ctx context.Context, view *ledger.View, class string) error {
	params := protocol.ClassParams(view.Summary(), class)
	module, err := k.compile(ctx, view, params.GetPuzzle())
	if module == nil {
		return err
	}
	if why := module.Uncompiled(); why != nil {
		k.log.Warn("the module runs in interpreters, which give the same outputs far more slowly", "reason", why)
	}
	job := puzzle.NewJob(k.signer.Network, view.Number(), nil, k.signer.Public())
	_, rows, weight := view.Table().Class(class)
	score := min(max(weight/uint64(max(rows, 1)), params.GetMinScore()), puzzle.MaxScore)
	for _, unit := range puzzle.Pick(job[:], k.signer.Public(), score) {
		err := k.trials.inTurn(ctx, func(ctx context.Context) error {
			_, err := module.TryConfirmed(ctx, job, unit, params.GetCost())
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// compile returns no module for a built-in puzzle.
func (k *Keeper) compile(ctx context.Context, view *ledger.View, kind string) (module *wasm.Module, err error) {
	if puzzle.IsModule(kind) {
		err = k.trials.inTurn(ctx, func(ctx context.Context) (err error) {
			module, err = k.config.Modules.Module(ctx, kind, load.From(view.Module(kind)))
			return err
		})
	}
	return module, err
}
