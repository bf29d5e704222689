package host

import (
	"context"
	"time"

	"kestrelgrid.example/assay/puzzle"
)

// A module's units may differ in time a millionfold, and a fake can claim the slowest. So a task whose sample takes
// longer than its level allows goes up a level, behind all quicker tasks. Each level allows levelFactor times as long.
const (
	firstPatience = 2 * time.Millisecond
	levelFactor   = 8
	// The last level has no limit of its own.
	levels = 6
)

func (r *round) onModule() bool { return puzzle.IsModule(r.sealed.GetParams().GetPuzzle()) }

// withinLevel returns the context for one sample of a task.
func withinLevel(ctx context.Context, level uint8) (context.Context, context.CancelFunc) {
	if level == levels-1 {
		return context.WithCancel(ctx)
	}
	patience := firstPatience
	for range level {
		patience *= levelFactor
	}
	return context.WithTimeout(ctx, patience)
}

// stepOnModule computes one sample of the worker's only task, and puts that back if quicker ones should go first.
func (r *round) stepOnModule(w *worker) {
	t, start := &w.begun[0], time.Now()
	left := t.left
	ctx, cancel := withinLevel(r.ctx, t.level)
	defer cancel()
	samples, err := w.compute(ctx, r.checker, 1)
	switch {
	case r.ctx.Err() != nil:
		return
	case err != nil:
		t.left, t.noResult, samples = left, nil, 0
		t.level++
	case t.level == 0 && t.hasFailedSample():
		t.level++ // each of its other samples could be as slow to fail
	}
	r.finishStep(w, samples, time.Since(start))
	if len(w.begun) == 0 {
		return
	}
	r.change(func() {
		if r.queue.hasBefore(t.task) {
			t.paused = new(*t)
			r.queue.push(t.task)
			w.begun = w.begun[:0]
		}
	})
}

func (t *begunTask) hasFailedSample() bool {
	for sample := range t.Samples.Without(t.left).Each() {
		if puzzle.Failed(t.outputs.At(sample)) {
			return true
		}
	}
	return false
}
