package keeper

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

func TestSamplesThatRunAtOnceFitAQuarterOfTheMemory(t *testing.T) {
	const threads, gib = 31, 1 << 30
	for _, c := range []struct {
		kind   string
		cost   uint32
		memory int64
		want   int
	}{
		{puzzle.KindChain, 1 << 30, gib, threads},
		{puzzle.KindArgon2id, 1 << 10, gib, threads},
		{puzzle.KindArgon2id, 1 << 16, gib, 4},
		{puzzle.KindArgon2id, 1 << 18, gib, 1},
		{puzzle.KindArgon2id, 1 << 18, 8 * gib, 8},
		{puzzle.ModuleKind(nil), 1, gib, 4},
		{puzzle.ModuleKind(nil), 1, 8 * gib, threads},
	} {
		if got := workersWithin(threads, c.memory, &pb.Params{Puzzle: c.kind, Cost: c.cost}); got != c.want {
			t.Errorf("%+v gives %d", c, got)
		}
	}
}

func TestTheTrialsOfAllClassesFitAnEighthOfTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &Keeper{trials: newTrials(31, 1<<30)}
		ctx, end := context.WithCancel(t.Context())
		defer end()
		var running atomic.Int32
		for range protocol.MaxClasses {
			go func() {
				_ = k.trials.inTurn(ctx, func(context.Context) error { running.Add(1); <-ctx.Done(); return nil })
			}()
		}
		synctest.Wait()
		waiting, stop := context.WithTimeout(ctx, time.Hour)
		defer stop()
		if _, err := k.compile(waiting, nil, puzzle.ModuleKind(nil)); running.Load() != 2 || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%d units run at once, and a compilation beside them gives %v", running.Load(), err)
		}
	})
}

func TestATrialHasOneCoreBesideSamplesAndAllOtherwise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores = 7
		var samples jobs
		var running atomic.Int32
		inTurn := samples.yielding(newTrials(cores, 16<<30).inTurn)
		samples.begin()
		for range cores {
			go func() {
				_ = inTurn(t.Context(), func(ctx context.Context) error { running.Add(1); <-ctx.Done(); return nil })
			}()
		}
		synctest.Wait()
		beside := running.Load()
		samples.end()
		synctest.Wait()
		if beside != 1 || running.Load() != cores {
			t.Errorf("%d units ran beside samples, and %d after them", beside, running.Load())
		}
	})
}
