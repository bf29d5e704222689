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

// largestStep is the most units in one step. It keeps their outputs to 64 MiB on the fastest machine.
const largestStep = 1 << 22

// work computes the units of one job in order, a step at a time.
type work struct {
	pool   *Pool
	puzzle puzzle.Puzzle
	job    puzzle.Job
	// session is the runner to work with. While it is nil, the puzzle does the work.
	session *session
	// buffers take the steps' outputs in turn, so that one step's can be hashed during the next.
	buffers [2][]byte
	// perSecond is the pace of the last step. A step may run over by chunkTime, as it finishes the chunks under way.
	perSecond float64
	chunkTime time.Duration
}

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
			chunk:   min(max(chunk, 1), runner.MaxCount, largestStep/uint64(s.copies)),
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

func (w *work) nextBuffer(units uint64) []byte {
	size := int(units) * puzzle.OutputSize
	next := slices.Grow(w.buffers[0][:0], size)[:size]
	w.buffers = [2][]byte{w.buffers[1], next}
	return next
}

// rest frees the buffers.
func (w *work) rest() { w.buffers = [2][]byte{} }

// step works from a first unit on for about the given time on all cores, but not past goal, and returns the
// outputs, which last until the step after the next. If ctx ends first, it returns at once with those that were finished.
func (w *work) step(ctx context.Context, first, goal uint64, length time.Duration) []byte {
	const firstHashes = 1 << 20
	m := w.method(length)
	chunk := m.chunk
	// There is room for more than the last pace gives, so that time ends the step.
	room := max(uint64(1.5*w.perSecond*length.Seconds()), firstHashes/puzzle.Effort(w.puzzle), chunk*uint64(w.pool.Cores()))
	end := min(goal, first+min(room, largestStep)/chunk*chunk)
	outputs := w.nextBuffer(end - first)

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
				part := outputs[(from-first)*puzzle.OutputSize : (min(from+chunk, end)-first)*puzzle.OutputSize]
				if m.compute(ctx, w.job, from, part) != nil {
					stoppedAt[worker] = from
					return
				}
			}
		})
	}
	group.Wait()
	took, done := time.Since(start), min(taken.Load(), slices.Min(stoppedAt)-first)
	w.perSecond = float64(done) / max(took, time.Millisecond).Seconds()
	w.chunkTime = took / time.Duration(max(done/chunk/uint64(len(stoppedAt)), 1))
	return outputs[:done*puzzle.OutputSize]
}
