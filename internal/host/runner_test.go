package host

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

// playedRunner is a runner in virtual time. It counts what it is asked, and lets a test spoil each answer.
type playedRunner struct {
	right                 atomic.Pointer[puzzle.Puzzle]
	starts, closes, units atomic.Int64
	batches, samples      atomic.Int64
	slow                  atomic.Bool
	wrongSample           func(job puzzle.Job, unit uint64) bool
	startError            error
	spoil                 func(ctx context.Context, first uint64, outputs []byte) error
}

func (p *playedRunner) install(c *Config) {
	c.Runner.Command = []string{"played"}
	c.startRunner = func(_ context.Context, _ runner.Config, right puzzle.Puzzle, _ uint32) (program, error) {
		p.right.Store(&right)
		p.starts.Add(1)
		return p, p.startError
	}
}

func (p *playedRunner) Close() { p.closes.Add(1) }

func (p *playedRunner) WorkAloud(ctx context.Context, job puzzle.Job, first uint64, outputs []byte, _ func()) error {
	p.units.Add(int64(len(outputs) / puzzle.OutputSize))
	if err := puzzle.Work(ctx, *p.right.Load(), job, first, outputs); err != nil || p.spoil == nil {
		return err
	}
	return p.spoil(ctx, first, outputs)
}

func TestARunnerDoesTheWorkButNoChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, played := newRecord(t, equalWeights(3)...), new(playedRunner)
		r.startFrom(1, honest)
		h := r.start(0, honest, played.install)
		r.until(sealed)
		units := played.units.Load()
		r.wantPaid(r.settle(), 0, testScore)
		h.stop()
		if units != testScore || played.units.Load()%testScore != 0 || played.closes.Load() != played.starts.Load() {
			t.Errorf("it computed %d units by the seal and %d in all, and was closed %d of %d times",
				units, played.units.Load(), played.closes.Load(), played.starts.Load())
		}
		h.log.wantCalm(t)
	})
}

func TestAWrongRunnerCostsNoBondAndIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(3)...)
		r.startFrom(1, honest)
		played := &playedRunner{spoil: func(_ context.Context, _ uint64, outputs []byte) error {
			for at := 0; at < len(outputs); at += puzzle.OutputSize {
				outputs[at]++
			}
			return nil
		}}
		h := r.start(0, honest, played.install)
		own := r.net.Hosts[0].In(r.settle())
		if p := own.GetPayout(); own.GetClaim().GetOpenedAt() != 0 || p.GetBurnt() > 0 || p.GetSlotsDone() != p.GetSlotsOwed() {
			t.Errorf("the host's record is %v", own)
		}
		h.log.want(t, "the runner is no longer used")
		r.wantPaid(r.settle(), 0, testScore)
		if starts := played.starts.Load(); starts != 1 {
			t.Errorf("it was started %d times", starts)
		}
	})
}

func TestAHostIsPaidThoughItsRunnerFails(t *testing.T) {
	testmode.Full(t)
	halfway := func(fail func(context.Context) error) *playedRunner {
		return &playedRunner{spoil: func(ctx context.Context, first uint64, outputs []byte) error {
			if first+uint64(len(outputs)/puzzle.OutputSize) < testScore/2 {
				return nil
			}
			clear(outputs)
			return fail(ctx)
		}}
	}
	for want, played := range map[string]*playedRunner{
		"not used in this epoch": {startError: runner.ErrWrong},
		"no such device":         {startError: errors.New("no such device")},
		"it crashed":             halfway(func(context.Context) error { return errors.New("it crashed") }),
		"it took over": halfway(func(ctx context.Context) error {
			<-ctx.Done()
			return context.Cause(ctx)
		}),
	} {
		synctest.Test(t, func(t *testing.T) {
			r := tunedRecord(t, func(p *pb.Params) { p.WorkMs = time.Minute.Milliseconds() }, testScore)
			h := r.start(0, honest, played.install)
			r.until(sealed)
			if restarted := played.starts.Load() > 1; restarted == errors.Is(played.startError, runner.ErrWrong) {
				t.Errorf("%s: it was started %d times", want, played.starts.Load())
			}
			r.wantPaid(r.settle(), 0, testScore)
			h.log.want(t, want)
		})
	}
}

func TestARunnerWithLatencyGetsLargeRequests(t *testing.T) {
	testmode.Full(t)
	for latency, workTime := range map[time.Duration]time.Duration{80 * time.Millisecond: 0, 1500 * time.Millisecond: 5 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			const target = 4096
			r := tunedRecord(t, func(p *pb.Params) { p.WorkMs = max(p.GetWorkMs(), workTime.Milliseconds()) }, equalWeights(3)...)
			r.startFrom(1, honest)
			played := &playedRunner{spoil: func(ctx context.Context, _ uint64, _ []byte) error { return sleep(ctx, latency) }}
			h := r.start(0, Plan{Target: target}, played.install, oneCore)
			if score := r.settledScore(); score != target {
				t.Errorf("a runner that takes %v for any request scores %d of %d", latency, score, target)
			}
			h.log.wantCalm(t)
		})
	}
}

func TestARunnersZerosCostNothingAndAreNotBlamedOnTheModule(t *testing.T) {
	testmode.Full(t)
	for _, unitsPerZero := range []uint64{1, 64} {
		synctest.Test(t, func(t *testing.T) {
			r := moduleRecord(t, wasmtest.Mix(), 1)
			played := &playedRunner{spoil: func(_ context.Context, first uint64, outputs []byte) error {
				for i := range uint64(len(outputs) / puzzle.OutputSize) {
					if (first+i+1)%unitsPerZero == 0 {
						clear(outputs[i*puzzle.OutputSize:][:puzzle.OutputSize])
					}
				}
				return nil
			}}
			h := r.start(0, honest, played.install)
			r.wantPaid(r.settle(), 0, testScore)
			r.wantPaid(r.settle(), 0, testScore)
			h.log.want(t, "the runner is not used in this epoch")
			if strings.Contains(h.log.String(), "module fails") {
				t.Errorf("it blames the module: %s", h.log.String())
			}
		})
	}
}

// The check of each answer confirms these zeros, so only the host's check of its own samples can find them.
func TestARunnerThatMakesUpFailedUnitsIsBlamedInPlaceOfTheModule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := moduleRecord(t, wasmtest.Mix(), 1)
		var worked atomic.Bool
		madeUp := func(p puzzle.Puzzle) puzzle.Puzzle {
			return unitFunc(func(job puzzle.Job, unit uint64) puzzle.Output {
				if unit%4 == 0 && !worked.Load() {
					return puzzle.Output{}
				}
				return p.Unit(job, unit)
			})
		}
		h := r.start(0, Plan{Target: testScore, Work: madeUp}, new(playedRunner).install, oneCore)
		r.until(claimed)
		worked.Store(true)
		settled := r.settle()
		if counts := settled.Summary().GetCounts(); counts.GetAbandoned() != 1 || r.net.Hosts[0].In(settled).GetPayout().GetBurnt() > 0 {
			t.Fatalf("the claim should be abandoned, with no bond burnt: %v", counts)
		}
		h.log.want(t, "the runner is no longer used")
		r.wantPaid(r.settle(), 0, testScore)
	})
}

func TestARunnerIsNotBlamedForTheModulesFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, played := moduleRecord(t, wasmtest.TrapsOn(0), 1), new(playedRunner)
		r.start(0, honest, played.install)
		r.until(sealed)
		if units := played.units.Load(); units != testScore {
			t.Errorf("the runner computed %d of %d units", units, testScore)
		}
	})
}
