package keeper

import (
	"cmp"
	"context"
	"sync"

	"kestrelgrid.example/assay/internal/support/headroom"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
)

// The samples that are under way may hold one part in sampleMemoryParts of the memory limit. At the least limit, that is one of the largest.
const sampleMemoryParts = 4

// workersUnder returns how many jobs this keeper runs at once under some settings.
func (k *Keeper) workersUnder(params *pb.Params) int {
	return workersWithin(k.checkWorkers(), k.memory(), params)
}

func (k *Keeper) memory() int64 { return cmp.Or(k.config.Memory, defaultMemory()) }

var defaultMemory = sync.OnceValue(headroom.DefaultLimit)

// workersWithin returns how many of so many threads have the memory to run a sample each.
func workersWithin(threads int, memory int64, params *pb.Params) int {
	fitting := memory / sampleMemoryParts / max(load.UnitMemory(params), 1)
	return int(min(max(fitting, 1), int64(threads)))
}

// trials bounds the compilations and trial units that all classes run at once.
type trials chan struct{}

// newTrials gives them half the memory of samples, and at least two places, so that a slow module hides no broken one.
func newTrials(threads int, memory int64) trials {
	return make(trials, workersWithin(max(threads, 2), memory/2, &pb.Params{Puzzle: puzzle.ModuleKind(nil)}))
}

func (t trials) inTurn(ctx context.Context, work func(context.Context) error) error {
	select {
	case t <- struct{}{}:
		defer func() { <-t }()
		return work(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}
