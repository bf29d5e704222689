package host

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/puzzle"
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
	// requests are those to the session whose outputs no step has returned yet, in order.
	requests []*request
	// awaited, unless it is 0, ends a step as soon as the session has answered for so many units.
	awaited uint64
	// phase is the length of the work phase, and endsAt its end, if that is to come.
	phase  time.Duration
	endsAt time.Time
	// buffers take the steps' outputs in turn, so that one step's can be hashed during the next.
	buffers [2][]byte
	// perSecond is the pace of the last step. A step may run over by chunkTime, as it finishes the chunks under way.
	perSecond float64
	chunkTime time.Duration
}

// use changes the session. The pace so far says nothing about the next one's.
func (w *work) use(s *session) {
	if s != w.session {
		w.session, w.requests, w.perSecond, w.chunkTime = s, nil, 0, 0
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
	if w.session != nil {
		return w.stepWithRunner(ctx, first, goal, length)
	}
	const firstHashes, chunkHashes = 1 << 20, 1 << 11
	effort := puzzle.Effort(w.puzzle)
	// A worker takes a chunk of units at a time.
	chunk := puzzle.Lanes * max(chunkHashes/puzzle.Lanes/effort, 1)
	// There is room for more than the last pace gives, so that time ends the step.
	room := max(uint64(1.5*w.perSecond*length.Seconds()), firstHashes/effort, chunk*uint64(w.pool.Cores()))
	end := min(goal, first+min(room, largestStep)/chunk*chunk)
	outputs := w.nextBuffer(end - first)

	start := time.Now()
	var taken atomic.Uint64
	// Each worker notes the chunk that it was stopped in. The units before the first of those have no gap.
	stoppedAt := slices.Repeat([]uint64{end}, w.pool.workers(end-first, effort))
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
				if puzzle.Work(ctx, w.puzzle, w.job, from, part) != nil {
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
