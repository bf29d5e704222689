package host

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

// narrowWidth has a tree drop its outputs from 128 units on.
const narrowWidth = 16

func narrow(c *Config) { c.treeWidth = narrowWidth }

func TestDroppedOutputsOpenAnEarlierClaimAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := newRecord(t, testScore), memdisk.New()
		var first uint64
		lose := &tap{before: func(request proto.Message) error {
			_, opens := request.(*pb.PostOpeningRequest)
			q, claims := request.(*pb.PostClaimRequest)
			_, notes := request.(*pb.PostNoteRequest)
			if opens || notes || claims && first > 0 {
				return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "lost")
			} else if claims {
				first = q.GetClaim().GetScore()
			}
			return nil
		}}
		h := r.start(0, Plan{Target: puzzle.MaxScore, Work: slowWork}, narrow, oneCore, onDisk(dir), lose.install)
		r.until(sealed)
		h.stop()
		h = r.start(0, honest, narrow, onDisk(dir))
		r.until(func(e *pb.Epoch) bool { return e.GetCounts().GetOpened() == 1 })
		if units := h.Counters().Units.Load(); units > 0 {
			t.Errorf("the work on %d units was not saved", units)
		}
		r.wantPaid(r.settle(), 0, first)
	})
}

func TestDroppedOutputsAreClaimedUpToAFailedUnit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failedUnit = 509
		r := moduleRecord(t, wasmtest.TrapsOn(failedUnit), 1)
		r.start(0, Plan{Target: 512}, narrow)
		r.wantPaid(r.settle(), 0, failedUnit)
	})
}

func TestDroppedOutputsAreOpenedWhateverTheRunnerDoesAfterTheWork(t *testing.T) {
	for name, after := range map[string]func(context.Context, []byte) error{
		"works":   func(context.Context, []byte) error { return nil },
		"crashes": func(context.Context, []byte) error { return errors.New("crashed") },
		"hangs":   func(ctx context.Context, _ []byte) error { <-ctx.Done(); return context.Cause(ctx) },
		"errs":    func(_ context.Context, outputs []byte) error { outputs[0]++; return nil },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRecord(t, testScore)
				var worked, asked atomic.Bool
				played := &playedRunner{spoil: func(ctx context.Context, _ uint64, outputs []byte) error {
					if !worked.Load() {
						return nil
					}
					asked.Store(true)
					return after(ctx, outputs)
				}}
				r.start(0, Plan{Target: testScore, Work: microsecondWork}, narrow, oneCore, played.install)
				r.until(claimed)
				worked.Store(true)
				r.until(func(e *pb.Epoch) bool { return e.GetCounts().GetOpened() == 1 })
				if !asked.Load() {
					t.Error("the runner got no block to compute")
				}
				r.wantPaid(r.settle(), 0, testScore)
			})
		})
	}
}

// microsecondWork takes virtual time for each unit, so that no one worker takes every block.
func microsecondWork(p puzzle.Puzzle) puzzle.Puzzle {
	return unitFunc(func(job puzzle.Job, i uint64) puzzle.Output {
		time.Sleep(time.Microsecond)
		return p.Unit(job, i)
	})
}

func TestAFlippedBitInADroppedOutputCostsNoBond(t *testing.T) {
	for wrongRun, abandoned := range map[int32]uint32{1: 1, 2: 0} {
		synctest.Test(t, func(t *testing.T) {
			r := newRecord(t, testScore)
			var runs atomic.Int32
			flaky := func(p puzzle.Puzzle) puzzle.Puzzle {
				return flipping(p, func(_ puzzle.Job, unit uint64) bool { return unit == 0 && runs.Add(1) == wrongRun })
			}
			// The one block of so narrow a tree has half the units or more, so it is picked.
			r.start(0, Plan{Target: testScore, Work: flaky}, func(c *Config) { c.treeWidth = 2 })
			settled := r.settle()
			counts := settled.Summary().GetCounts()
			if counts.GetAbandoned() != abandoned || r.net.Hosts[0].In(settled).GetPayout().GetBurnt() > 0 {
				t.Errorf("with run %d of a unit wrong, want %d abandoned and no bond burnt: %v", wrongRun, abandoned, counts)
			}
		})
	}
}

func TestAHostNamesTheLimitAtWhichItStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		h := r.start(0, honest)
		r.settle()
		h.log.want(t, "the work stopped at --max-score")
	})
}
