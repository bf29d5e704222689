package host

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/puzzle"
)

// lanes is the number of units that puzzle.Work computes side by side.
const lanes = 16

// work computes the units of one job in order, a step at a time.
type work struct {
	pool   *Pool
	puzzle puzzle.Puzzle
	cost   uint32
	job    puzzle.Job
	// outputs only grows, so others may go on reading an earlier prefix.
	outputs []byte
	// perSecond is the pace of the last step.
	perSecond float64
}

func (w *work) units() uint64 { return uint64(len(w.outputs)) / puzzle.OutputSize }

// step works for about the given time on all cores, but not past goal. If ctx
// ends first, it keeps what was done.
func (w *work) step(ctx context.Context, goal uint64, length time.Duration) {
	const firstSteps, chunkSteps = 1 << 20, 1 << 11
	chunk := lanes * max(chunkSteps/lanes/uint64(w.cost), 1)
	// There is room for more than the last pace gives, so that time ends the step.
	room := max(uint64(1.5*w.perSecond*length.Seconds()), firstSteps/uint64(w.cost), chunk*uint64(w.pool.Cores()))
	first := w.units()
	end := min(goal, first+room/chunk*chunk)
	outputs := slices.Grow(w.outputs, int(end-first)*puzzle.OutputSize)[:end*puzzle.OutputSize]

	start := time.Now()
	var taken atomic.Uint64
	var group sync.WaitGroup
	for range w.pool.workers(end-first, w.cost) {
		group.Go(func() {
			core := lease{pool: w.pool}
			defer core.release()
			// A chunk that is taken is finished, so the units done have no gap.
			for stop := (time.Time{}); first+taken.Load() < end && core.hold(ctx) == nil; {
				if stop.IsZero() {
					stop = time.Now().Add(length)
				} else if time.Now().After(stop) {
					return
				}
				if from := first + taken.Add(chunk) - chunk; from < end {
					puzzle.Work(w.puzzle, w.job, from, outputs[from*puzzle.OutputSize:min(from+chunk, end)*puzzle.OutputSize])
				}
			}
		})
	}
	group.Wait()
	w.outputs = outputs[:min(first+taken.Load(), end)*puzzle.OutputSize]
	w.perSecond = float64(w.units()-first) / max(time.Since(start), time.Millisecond).Seconds()
}
