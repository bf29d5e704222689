package host

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

func TestATrialTakesOnlyTheCoresThatEarnNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores, span = 4, 10*time.Second + time.Millisecond
		module, err := wasm.Load(t.Context(), wasmtest.Mix())
		if err != nil {
			t.Fatal(err)
		}
		// A unit takes a second in two engines.
		p := module.Slowed(1, func(ctx context.Context, _ bool) error { return sleep(ctx, time.Second/2) }).Puzzle(1)
		pool := NewPool(cores)
		go func() { _ = pool.try(t.Context(), p) }()
		wantUnits := func(when string, want int) {
			before := trust.Left(p)
			time.Sleep(span)
			if got := before - trust.Left(p); got != want {
				t.Errorf("%s, %d units passed, want %d", when, got, want)
			}
		}
		wantUnits("on an idle machine", 10*cores)
		w := work{pool: pool}
		w.begin()
		wantUnits("beside work", 0)
		check := pool.freeCore()
		w.rest()
		wantUnits("beside a check", 10*(cores-1))
		check.release()
		wantUnits("after it", 10*cores)
	})
}

func TestAValidatorWithMoreSamplesThanItsTrialHasUnitsFinishesThatFirst(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		const others = 12
		weights := append([]uint64{1000 * testScore}, equalWeights(others)...)
		r := serve(t, ledgertest.New(t, ledgertest.Config{Weights: weights, Module: wasmtest.Mix()}))
		var interpreted atomic.Int64
		spend := func(ctx context.Context, compiled bool) error {
			if !compiled {
				interpreted.Add(1)
			}
			return sleep(ctx, 100*time.Microsecond)
		}
		pool := NewPool(1)
		pool.Modules = &load.Cache{Adapt: func(m *wasm.Module) *wasm.Module { return m.Slowed(1, spend) }}
		r.startFrom(1, honest)
		r.until(sealed)
		h := r.start(0, honest, func(c *Config) { c.Pool = pool })
		r.settle()
		bonded := int64(others * vote.Spot().Len())
		if got, samples := interpreted.Load(), h.counters.Samples.Load(); got != trust.TrialUnits+bonded || samples != others*puzzle.Samples {
			t.Errorf("%d units ran in two engines, for %d samples", got, samples)
		}
	})
}

func TestClaimsThatAreNeverOpenedMakeNoValidatorWaitForItsTrial(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		const absent = 12
		weights := append([]uint64{1000 * testScore, testScore}, equalWeights(absent)...)
		r := serve(t, ledgertest.New(t, ledgertest.Config{Weights: weights, Module: wasmtest.Mix()}))
		// The trial takes two windows, and the samples of a claim a quarter of one.
		engineTime := millis(ledgertest.Params().GetValidationMs()) / trust.TrialUnits
		spend := func(ctx context.Context, _ bool) error { return sleep(ctx, engineTime) }
		pool := NewPool(1)
		pool.Modules = &load.Cache{Adapt: func(m *wasm.Module) *wasm.Module { return m.Slowed(1, spend) }}
		r.start(1, honest)
		r.until(working)
		r.write(func() {
			for _, gone := range r.net.Hosts[2:] {
				gone.Claim(testScore, testScore)
			}
		})
		r.until(sealed)
		h := r.start(0, honest, func(c *Config) { c.Pool = pool })
		p := r.net.Hosts[0].In(r.settle()).GetPayout()
		if p.GetSlotsDone() == 0 || p.GetSlotsDone() != p.GetSlotsOwed() {
			t.Errorf("it computed %d samples, and has {%v}", h.counters.Samples.Load(), p)
		}
	})
}
