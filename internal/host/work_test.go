package host

import (
	"context"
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
			var units uint64
			for time.Since(start) < length {
				units += uint64(len(w.step(t.Context(), units, puzzle.MaxScore, longestStep))) / puzzle.OutputSize
			}
			if pace := float64(units) / time.Since(start).Seconds(); pace < 0.9*limit || w.chunkTime > longestStep/4 {
				t.Errorf("it does %.0f of %.0f units a second, in chunks of %v", pace, limit, w.chunkTime)
			}
		})
	}
}
