package migrate

import (
	"context"
	"slices"
	"sync"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/legacy/rules4"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/vote"
)

// checkClaims returns once each claim that was left is decided, has this keeper's ruling in the log, or has no result here.
// Keepers start at different places in the list, so that each runs only its part of the two checks that a claim needs.
func (c Closer) checkClaims(ctx context.Context, view *ledger.View) {
	stop, keepers := view.Stopped(), view.Roster().GetKeepers()
	if len(stop.Unchecked) == 0 {
		return
	}
	work, err := load.Puzzle(ctx, view.Summary().GetParams(), load.From(stop.Module))
	if err != nil {
		c.Log.Error("the epoch's module cannot be loaded here, so its claims are left to other keepers", "reason", err)
		return
	}
	checker := vote.CheckerOf(work, c.Network, view.Summary())
	place := slices.IndexFunc(keepers, func(k *pb.Keeper) bool { return k.GetId() == c.Keeper })
	first := len(stop.Unchecked) * place / len(keepers)
	var workers, submitting sync.WaitGroup
	claims := make(chan *rules4.Unchecked)
	for range c.Workers(view.Summary().GetParams()) {
		workers.Go(func() {
			for claim := range claims {
				if ruling := c.rule(ctx, view, checker, claim); ruling != nil {
					submitting.Go(func() { c.submit(ctx, &pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}}) })
				}
			}
		})
	}
	for _, claim := range slices.Concat(stop.Unchecked[first:], stop.Unchecked[:first]) {
		claims <- claim
	}
	close(claims)
	workers.Wait()
	submitting.Wait()
}

// rule runs a claim's samples. It returns nil if this keeper has no ruling to give.
func (c Closer) rule(ctx context.Context, epoch ledger.Record, checker *vote.Checker, claim *rules4.Unchecked) *pb.Ruling {
	if claim.Decided() || ctx.Err() != nil {
		return nil
	}
	var right vote.Outputs
	if err := checker.Run(ctx, []vote.Check{{Host: claim.Host, Score: claim.Score, Samples: claim.Listed, Into: &right}}); err != nil {
		if ctx.Err() == nil {
			c.Log.Error("a sample cannot be computed here, so its claim is left to other keepers", "claim", claim.Claim, "reason", err)
		}
		return nil
	}
	ruling := vote.Rule(&pb.Ruling{Epoch: epoch.Number(), Claim: claim.Claim, Keeper: c.Keeper}, claim.Listed, &right, claim.Outputs)
	if ruling.GetWrong() && mayBeMiscompiled(epoch) {
		return nil
	}
	return ruling
}

// mayBeMiscompiled reports whether an epoch's claims may hold the outputs that an earlier release gave for its module.
// A wrong sample then shows no cheat.
func mayBeMiscompiled(epoch ledger.Record) bool {
	return puzzle.IsModule(epoch.Summary().GetParams().GetPuzzle()) && epoch.Before().GetVersion() < protocol.ModuleRules
}
