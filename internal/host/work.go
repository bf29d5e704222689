package host

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
)

// work computes the units of one job in order, a step at a time.
type work struct {
	pool   *Pool
	puzzle puzzle.Puzzle
	job    puzzle.Job
	// session is the runner to work with. While it is nil, the puzzle does the work.
	session *session
	// outputs only grows, so others may go on reading an earlier prefix.
	outputs []byte
	// perSecond is the pace of the last step. A step may run over by chunkTime, as it finishes the chunks under way.
	perSecond float64
	chunkTime time.Duration
}

func (w *work) units() uint64 { return uint64(len(w.outputs)) / puzzle.OutputSize }

// method is how a step computes its units: with the puzzle, or with a runner.
type method struct {
	// chunk is how many units a worker takes at a time.
	chunk   uint64
	workers func(units uint64) int
	compute func(ctx context.Context, job puzzle.Job, first uint64, outputs []byte) error
}

func (w *work) method(length time.Duration) method {
	if s := w.session; s != nil {
		// Requests grow with the pace, so a GPU soon gets enough units to fill it.
		chunk := uint64(math.Ceil(s.timings.requestSize(length, w.perSecond/float64(s.copies))))
		return method{
			chunk:   min(max(chunk, 1), runner.MaxCount),
			workers: func(uint64) int { return s.copies },
			compute: func(ctx context.Context, job puzzle.Job, first uint64, outputs []byte) error {
				return s.work(ctx, w.puzzle, job, first, outputs)
			},
		}
	}
	const chunkHashes = 1 << 11
	effort := puzzle.Effort(w.puzzle)
	return method{
		chunk:   puzzle.Lanes * max(chunkHashes/puzzle.Lanes/effort, 1),
		workers: func(units uint64) int { return w.pool.workers(units, effort) },
		compute: func(ctx context.Context, job puzzle.Job, first uint64, outputs []byte) error {
			return puzzle.Work(ctx, w.puzzle, job, first, outputs)
		},
	}
}

// use changes the session. The pace so far says nothing about the next one's.
func (w *work) use(s *session) {
	if s != w.session {
		w.session, w.perSecond = s, 0
	}
}

// step works for about the given time on all cores, but not past goal. If ctx
// ends first, it returns at once and keeps what was finished.
func (w *work) step(ctx context.Context, goal uint64, length time.Duration) {
	const firstHashes = 1 << 20
	m := w.method(length)
	chunk := m.chunk
	// There is room for more than the last pace gives, so that time ends the step.
	room := max(uint64(1.5*w.perSecond*length.Seconds()), firstHashes/puzzle.Effort(w.puzzle), chunk*uint64(w.pool.Cores()))
	first := w.units()
	end := min(goal, first+room/chunk*chunk)
	outputs := slices.Grow(w.outputs, int(end-first)*puzzle.OutputSize)[:end*puzzle.OutputSize]

	start := time.Now()
	var taken atomic.Uint64
	// Each worker notes the chunk that it was stopped in. The units before the first of those have no gap.
	stoppedAt := slices.Repeat([]uint64{end}, m.workers(end-first))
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
				if m.compute(ctx, w.job, from, part) != nil {
					stoppedAt[worker] = from
					return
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
