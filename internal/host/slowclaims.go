package host

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// A module's units may differ in time a millionfold, and a fake can claim the slowest. So a task whose sample takes
// longer than its level allows goes up a level, behind all quicker tasks. Each level allows levelFactor times as long.
const (
	firstPatience = 2 * time.Millisecond
	levelFactor   = 8
	// The last level has no limit of its own.
	levels = 6
	// An ordinary sample's time is the median of timedSamples, or of as many as fit in one part in timingParts of the window.
	timedSamples, timingParts = 5, 16
)

func (r *round) onModule() bool { return puzzle.IsModule(r.sealed.GetParams().GetPuzzle()) }

// withinLevel returns the context for one sample of a task.
func (r *round) withinLevel(level uint8) (context.Context, context.CancelFunc) {
	if level == levels-1 {
		return context.WithCancel(r.ctx)
	}
	patience := max(firstPatience, time.Duration(r.patience.Load()))
	for range level {
		patience *= levelFactor
	}
	return context.WithTimeout(r.ctx, patience)
}

// learnPatience lets the first level take an ordinary sample. Otherwise a validator that is short of time could spend
// all of it on cutting tries short. It times samples of no claim, once, so that no fake can skew the figure.
func (r *round) learnPatience() {
	if !r.onModule() || r.patience.Load() > 0 {
		return
	}
	core := r.host.config.Pool.urgentLease()
	defer core.release()
	if core.hold(r.ctx) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, millis(r.params().GetValidationMs()/timingParts))
	defer cancel()
	check := vote.Check{Score: min(cmp.Or(r.score.Load(), r.seat.GetWeight()), puzzle.MaxScore), Into: new(vote.Outputs)}
	var times []time.Duration
	for sample := 0; sample == 0 || sample < timedSamples && ctx.Err() == nil; sample++ {
		start := time.Now()
		check.Samples = vote.Only(sample)
		_ = r.checker.Run(ctx, []vote.Check{check}) // one with no result has taken its time too
		times = append(times, time.Since(start))
	}
	slices.Sort(times)
	r.patience.Store(int64(max(levelFactor*times[(len(times)-1)/2], firstPatience)))
}

// stepOnModule computes one sample of the worker's only task, and puts that back if quicker ones should go first.
func (r *round) stepOnModule(w *worker) {
	t, start := &w.begun[0], time.Now()
	left := t.left
	ctx, cancel := r.withinLevel(t.level)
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
