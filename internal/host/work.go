package host

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/puzzle"
)

// work computes the units of one job in order, a step at a time.
type work struct {
	pool   *Pool
	puzzle puzzle.Puzzle
	cost   uint32
	job    puzzle.Job
	// outputs only grows, so others may go on reading an earlier prefix.
	outputs []byte
	// perSecond is the pace of the last step. A step may run over by chunkTime, as it finishes the chunks under way.
	perSecond float64
	chunkTime time.Duration
}

func (w *work) units() uint64 { return uint64(len(w.outputs)) / puzzle.OutputSize }

// step works for about the given time on all cores, but not past goal. If ctx
// ends first, it returns at once and keeps what was finished.
func (w *work) step(ctx context.Context, goal uint64, length time.Duration) {
	const firstSteps, chunkSteps = 1 << 20, 1 << 11
	chunk := puzzle.Lanes * max(chunkSteps/puzzle.Lanes/uint64(w.cost), 1)
	// There is room for more than the last pace gives, so that time ends the step.
	room := max(uint64(1.5*w.perSecond*length.Seconds()), firstSteps/uint64(w.cost), chunk*uint64(w.pool.Cores()))
	first := w.units()
	end := min(goal, first+room/chunk*chunk)
	outputs := slices.Grow(w.outputs, int(end-first)*puzzle.OutputSize)[:end*puzzle.OutputSize]

	start := time.Now()
	var taken atomic.Uint64
	// Each worker notes the chunk that it was stopped in. The units before the first of those have no gap.
	stoppedAt := slices.Repeat([]uint64{end}, w.pool.workers(end-first, w.cost))
	var group sync.WaitGroup
	for worker := range stoppedAt {
		group.Go(func() {
			core := w.pool.lease()
			defer core.release()
			for stop := (time.Time{}); first+taken.Load() < end && core.hold(ctx) == nil; {
				if stop.IsZero() {
					stop = time.Now().Add(length)
				} else if time.Now().After(stop) {
					return
				}
				from := min(first+taken.Add(chunk)-chunk, end)
				part := outputs[from*puzzle.OutputSize : min(from+chunk, end)*puzzle.OutputSize]
				if puzzle.Work(ctx, w.puzzle, w.job, from, part) != nil {
					stoppedAt[worker] = from
				}
			}
		})
	}
	group.Wait()
	w.outputs = outputs[:min(first+taken.Load(), slices.Min(stoppedAt))*puzzle.OutputSize]
	took, done := time.Since(start), w.units()-first
	w.perSecond = float64(done) / max(took, time.Millisecond).Seconds()
	w.chunkTime = took / time.Duration(max(done/chunk/uint64(len(stoppedAt)), 1))
}
