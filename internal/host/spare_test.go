package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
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
