package host

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/puzzle"
)

// millisecondUnits is like a module whose every unit takes a core for a millisecond of virtual time.
type millisecondUnits struct{ puzzle.Puzzle }

func (millisecondUnits) Effort() uint64 { return 80_000 }

func (millisecondUnits) Compute(ctx context.Context, units []puzzle.Unit, _ []puzzle.Output) error {
	return sleep(ctx, time.Duration(len(units))*time.Millisecond)
}

// deviceUnits is like a GPU: a request takes 10 ms, and a microsecond for each unit.
type deviceUnits struct{ program }

func (deviceUnits) WorkAloud(ctx context.Context, _ puzzle.Job, _ uint64, outputs []byte, _ func()) error {
	return sleep(ctx, 10*time.Millisecond+time.Duration(len(outputs)/puzzle.OutputSize)*time.Microsecond)
}

func TestWorkFillsEveryCoreAndADevice(t *testing.T) {
	const cores = 32
	for limit, device := range map[float64]program{cores * 1000: nil, 1_000_000: deviceUnits{}} {
		synctest.Test(t, func(t *testing.T) {
			const length = 8 * time.Second
			w, start := work{pool: NewPool(cores), puzzle: millisecondUnits{}, endsAt: time.Now().Add(length)}, time.Now()
			if device != nil {
				w.use(newSession(t.Context(), device, 1))
			}
			defer w.rest()
			var units uint64
			for time.Since(start) < length {
				units += uint64(len(w.step(t.Context(), units, puzzle.MaxScore, longestStep))) / puzzle.OutputSize
			}
			if pace := float64(units) / time.Since(start).Seconds(); pace < 0.9*limit || time.Since(start) > length {
				t.Errorf("it does %.0f of %.0f units a second, and its steps take %v", pace, limit, time.Since(start))
			}
		})
	}
}

// unevenUnits is like a module whose units take 200, 400 and 600 ms in turn, and begin with their numbers.
type unevenUnits struct{ puzzle.Puzzle }

func (unevenUnits) Effort() uint64 { return 1 << 24 }

func (unevenUnits) Compute(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) (err error) {
	for i, unit := range units {
		err = sleep(ctx, time.Duration(1+unit.Index%3)*200*time.Millisecond)
		binary.BigEndian.PutUint64(outputs[i][:], unit.Index)
	}
	return err
}

func TestCostlyUnitsHoldUpNoStepAndNoOtherCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores, steps, perCore = 8, 60, 150
		w, start := work{pool: NewPool(cores), puzzle: unevenUnits{}}, time.Now()
		defer w.rest()
		var units uint64
		for range steps {
			for output := range slices.Chunk(w.step(t.Context(), units, puzzle.MaxScore, time.Second), puzzle.OutputSize) {
				if got := binary.BigEndian.Uint64(output); got != units {
					t.Fatalf("unit %d has the output of %d", units, got)
				}
				units++
			}
		}
		if took := time.Since(start); units < cores*(perCore-1) || took != steps*time.Second {
			t.Errorf("%d units of %d took %v", units, cores*perCore, took)
		}
	})
}

func TestThePaceOfCostlyUnitsCountsThoseUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := work{pool: NewPool(1), puzzle: unevenUnits{}}
		if pace := w.measure(t.Context(), time.Second); pace != 2.5 {
			t.Errorf("the pace is %v units a second", pace)
		}
	})
}
