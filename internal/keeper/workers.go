package keeper

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/support/headroom"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/trust"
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

// jobs counts the jobs of samples that are under way.
type jobs struct {
	count   atomic.Int32
	allDone wake.Signal
}

func (j *jobs) begin() { j.count.Add(1) }

func (j *jobs) end() {
	if j.count.Add(-1) == 0 {
		j.allDone.Fire()
	}
}

// yielding returns the turns of one class's trial, which has only one core while there are jobs.
func (j *jobs) yielding(inTurn trust.InTurn) trust.InTurn {
	beside := make(chan struct{}, 1)
	return func(ctx context.Context, unit func(context.Context) error) error {
		for allDone := j.allDone.Wait(); j.count.Load() > 0; allDone = j.allDone.Wait() {
			select {
			case beside <- struct{}{}:
				defer func() { <-beside }()
				return inTurn(ctx, unit)
			case <-allDone:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return inTurn(ctx, unit)
	}
}
