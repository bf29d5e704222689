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
	// confirmWorth is how many samples in one engine take as long as one in two engines, at most.
	confirmWorth = 32
	// The last level has no limit of its own.
	levels = 6
	// An ordinary sample's time is the median of timedSamples, if those fit in one part in timingParts of the window.
	timedSamples, timingParts = 5, 16
)

func (r *round) onModule() bool { return puzzle.IsModule(r.sealed.GetParams().GetPuzzle()) }

// patienceOf returns the time that a level allows a sample.
func patienceOf(level uint8) time.Duration {
	patience := firstPatience
	for range level {
		patience *= levelFactor
	}
	return patience
}

// withinLevel returns the context for a step of a task that is worth some samples, and the level to which it rises if that ends.
func (r *round) withinLevel(level uint8, worth int) (_ context.Context, _ context.CancelFunc, next uint8) {
	if level == levels-1 {
		ctx, cancel := context.WithCancel(r.ctx)
		return ctx, cancel, level
	}
	patience, next := r.patienceAt(level)
	ctx, cancel := context.WithTimeout(r.ctx, patience*time.Duration(worth))
	return ctx, cancel, next
}

// patienceAt returns the time that a task of a level has for a sample, and the first level that allows more, or the last.
func (v *validator) patienceAt(level uint8) (patience time.Duration, next uint8) {
	patience = max(patienceOf(level), time.Duration(v.leastPatience.Load()))
	for next < levels-1 && patienceOf(next) <= patience {
		next++
	}
	return patience, next
}

// learnPatience lets every level take an ordinary sample. Otherwise a validator that is short of time could spend
// all of it on cutting tries short. It times samples of no claim, so that no fake can skew the figure.
func (r *round) learnPatience() {
	ctx, cancel := context.WithTimeout(r.ctx, millis(r.params().GetValidationMs()/timingParts))
	defer cancel()
	check := vote.Check{Score: min(cmp.Or(r.score.Load(), r.seat.GetWeight()), puzzle.MaxScore), Into: new(vote.Outputs)}
	var times [timedSamples]time.Duration
	for sample := range times {
		start := time.Now()
		check.Samples = vote.Only(vote.Spot().Len() + sample)
		_ = r.checker.Run(ctx, []vote.Check{check}) // one with no result has taken its time too
		if ctx.Err() != nil {
			return
		}
		times[sample] = time.Since(start)
	}
	slices.Sort(times[:])
	r.leastPatience.Store(int64(levelFactor * times[timedSamples/2]))
}

// nextStep returns how many of a task's samples to compute at once, and how many ordinary ones that is worth.
// A runner takes them together, since a request costs it more than a sample. The bonded ones are the lowest, and go singly.
func (r *round) nextStep(t *begunTask) (samples, worth int) {
	switch {
	case !t.left.Within(vote.Spot()).Empty():
		return 1, confirmWorth
	case r.host.runner.Runs(r.puzzle):
		samples = max(min(t.left.Len(), vote.SecondWindow), 1)
		return samples, samples
	}
	return 1, 1
}

// stepOnModule computes one step of the worker's only task, and puts that back if quicker ones should go first.
func (r *round) stepOnModule(w *worker) {
	if (r.pressed.Load() || w.begun[0].level > 1) && !r.timedUsual.Swap(true) {
		r.learnPatience()
	}
	t, start := &w.begun[0], time.Now()
	left := t.left
	size, worth := r.nextStep(t)
	ctx, cancel, next := r.withinLevel(t.level, worth)
	defer cancel()
	samples, err := w.compute(ctx, r.checker, size)
	switch {
	case r.ctx.Err() != nil:
		return
	case err != nil:
		t.left, t.noResult, samples = left, nil, 0
		t.level = next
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
