package keeper

import (
	"context"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
)

// watchModule tries each epoch's module as soon as the epoch opens, and reports one that fails.
// Nothing else would show a keeper that, since honest hosts open no claim on which it fails.
func (k *Keeper) watchModule(ctx context.Context) error {
	for ctx.Err() == nil {
		view := k.core.View()
		k.reportModule(ctx, view)
		k.awaitOtherEpoch(ctx, view.Summary())
	}
	return nil
}

func (k *Keeper) reportModule(ctx context.Context, view *ledger.View) {
	err := k.tryModule(ctx, view)
	if err == nil || ctx.Err() != nil {
		k.metrics.ModuleFails.Set(0)
		return
	}
	k.metrics.ModuleFails.Set(1)
	k.log.Error("the module fails, so hosts lose claims; order another puzzle or cost with `assay params`", "epoch", view.Number(), "reason", err)
}

// tryModule runs as many units as a claim has samples, picked from those of a host of average weight.
func (k *Keeper) tryModule(ctx context.Context, view *ledger.View) error {
	params, table := view.Summary().GetParams(), view.Table()
	kind := params.GetPuzzle()
	if !puzzle.IsModule(kind) {
		return nil
	}
	module, err := load.Module(ctx, kind, load.From(view.Module(kind)))
	if err != nil {
		return err
	}
	if why := module.Uncompiled(); why != nil {
		k.log.Warn("the module runs in interpreters, which give the same outputs far more slowly", "reason", why)
	}
	job := puzzle.NewJob(k.signer.Network, view.Number(), nil, k.signer.Public())
	score := min(max(table.Total()/uint64(table.Len()), params.GetMinScore()), puzzle.MaxScore)
	for _, unit := range puzzle.Pick(job[:], k.signer.Public(), score) {
		if _, err := module.TryConfirmed(ctx, job, unit, params.GetCost()); err != nil {
			return err
		}
	}
	return nil
}
