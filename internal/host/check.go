package host

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// checker computes samples. *vote.Checker implements it.
type checker interface {
	Run(context.Context, []vote.Check) error
}

// maxStepSamples bounds a worker's memory where samples are cheap.
const maxStepSamples = 512

// worker checks a round's tasks on one core, a step at a time. Each step has a multiple of
// puzzle.Lanes samples until the queue runs out, so a claim's samples may span several steps.
type worker struct {
	// begun holds the tasks of the step. Only the last can have samples left for the next one.
	begun  []begunTask
	checks []vote.Check
	tagger vote.Tagger
}

type begunTask struct {
	*task
	// left is the samples that no step has computed yet.
	left    vote.Samples
	outputs vote.Outputs
	// noResult is why this machine could not compute one of the samples, if it could not.
	noResult error
}

// idleWorkers saves the hosts of a swarm from each allocating its own.
var idleWorkers = sync.Pool{New: func() any { return new(worker) }}

// startWorker starts a worker on a lease, which need not have a core yet. The caller holds the lock.
func (r *round) startWorker(core *lease) {
	r.workers++
	r.host.running.Go(func() {
		defer core.release()
		r.checkAll(core)
	})
}

// checkAll checks tasks until the queue is empty or the round ends.
func (r *round) checkAll(core *lease) {
	w := idleWorkers.Get().(*worker)
	size := r.stepSamples
	// The core comes first, so that the tasks are the most urgent ones by then.
	for r.yieldToFirst(w, core); core.hold(r.ctx) == nil; r.yieldToFirst(w, core) {
		if !r.fill(w, size) {
			idleWorkers.Put(w)
			return
		}
		if r.onModule() {
			r.stepOnModule(w)
			continue
		}
		start := time.Now()
		samples, err := w.compute(r.ctx, r.checker, size)
		if err != nil {
			return
		}
		r.finishStep(w, samples, time.Since(start))
	}
}

// yieldToFirst keeps a worker of the second round off the cores while the first has paid checks waiting, since second votes are
// seldom owed. Far slower checks than its own are no reason, or a fake with slow samples could silence the second committees.
func (r *round) yieldToFirst(w *worker, core *lease) {
	if r.number == protocol.FirstRound {
		return
	}
	for {
		changed := r.first.changed.Wait()
		level, hasTask := r.nextLevel(w)
		_, slower := r.patienceAt(level)
		if !hasTask || !r.first.hasPaidUpTo(slower) {
			return
		}
		core.vacate()
		if !awaitEvent(r.ctx, changed) {
			return
		}
	}
}

// nextLevel returns the level of the task that a worker would go on with, or false if there is none.
func (r *round) nextLevel(w *worker) (uint8, bool) {
	if len(w.begun) > 0 {
		return w.begun[0].level, true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.queue.nextLevel()
}

func (r *round) hasPaidUpTo(level uint8) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.queue.hasPaidUpTo(level)
}

// fill gives a worker tasks until it has samples for a step, and puts a free core to work on
// any that are left. It reports whether the worker has a task. If not, it is no longer counted.
func (r *round) fill(w *worker, size int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	samples := 0
	for i := range w.begun {
		samples += w.begun[i].left.Len()
	}
	for samples < size && len(w.begun) < size && r.queue.len() > 0 {
		t := r.queue.pop()
		w.begun = append(w.begun, begunTask{task: t, left: t.Samples})
		added := &w.begun[len(w.begun)-1]
		if t.paused != nil {
			*added, t.paused = *t.paused, nil
		} else if t.given != nil {
			added.left, added.outputs = vote.Samples{}, *t.given
		}
		samples += added.left.Len()
	}
	if len(w.begun) == 0 {
		r.workers--
		return false
	}
	if r.queue.len() > 0 {
		if core := r.host.config.Pool.freeCore(); core != nil {
			r.startWorker(core)
		}
	}
	return true
}

// compute runs up to size of the samples that are left, and returns their number. It fails only if ctx ends.
func (w *worker) compute(ctx context.Context, c checker, size int) (samples int, _ error) {
	w.checks = w.checks[:0]
	for i := range w.begun {
		t := &w.begun[i]
		now := firstSamples(t.left, size-samples)
		if now.Empty() {
			continue
		}
		check := vote.Check{Host: t.Host, Score: t.Score, Samples: now, Into: &t.outputs}
		if t.Finding != nil {
			check.Doubted = now
		}
		w.checks = append(w.checks, check)
		t.left = t.left.Without(now)
		samples += now.Len()
	}
	if err := c.Run(ctx, w.checks); err != nil {
		w.noteNoResult(err)
	}
	return samples, ctx.Err()
}

// noteNoResult ends the tasks whose checks have failed. An error that names none of them spoils all.
func (w *worker) noteNoResult(err error) {
	named := slices.ContainsFunc(w.checks, func(check vote.Check) bool { return check.Err != nil })
	for _, check := range w.checks {
		if check.Err != nil || !named {
			t := &w.begun[slices.IndexFunc(w.begun, func(t begunTask) bool { return t.Host == check.Host })]
			t.left, t.noResult = vote.Samples{}, cmp.Or(check.Err, err)
		}
	}
}

// firstSamples returns the lowest count samples of a set, or all if it has no more.
func firstSamples(of vote.Samples, count int) (first vote.Samples) {
	if of.Len() <= count {
		return of
	}
	for sample := range of.Each() {
		if first.Len() == count {
			break
		}
		first = first.Union(vote.Only(sample))
	}
	return first
}

// finishStep casts the votes of the tasks that have all their outputs.
func (r *round) finishStep(w *worker, samples int, took time.Duration) {
	done := w.begun
	if last := len(done) - 1; !done[last].left.Empty() {
		done = done[:last]
	}
	for i := range done {
		for _, place := range done[i].slots {
			w.tagger.Add(r.rules, &r.key, place, done[i].Listed, &done[i].outputs)
		}
	}
	tags := slices.Clone(w.tagger.Tags())
	r.counters.Checks.Add(uint64(len(done)))
	r.counters.Samples.Add(uint64(samples))
	r.change(func() {
		for i := range done {
			slots := len(done[i].slots)
			r.cast(&done[i], tags[:slots])
			tags = tags[slots:]
		}
		r.unchecked -= len(done)
		r.noteStep(samples, took)
	})
	w.begun = slices.Delete(w.begun, 0, len(done))
}

// cast votes on a task, given the tags of its slots.
//
// A tag from a faulty computation is merely invalid, so no check is run twice. On a false claim
// the vote is the zero tag, and only if the host has itself found the sample wrong.
func (r *round) cast(t *begunTask, tags []vote.Tag) {
	byFinding := t.Finding != nil && t.given == nil
	switch {
	case t.noResult != nil:
		t.fruitless = true
		r.log.Warn("a sample cannot be computed here, so its claim gets no vote", "claim", t.Claim, "why", t.noResult, "advice", adviceModule)
	case byFinding && bytes.Equal(t.outputs.At(int(t.Finding.GetSample())), t.Finding.GetOpenedOutput()[:puzzle.ShortSize]):
		t.fruitless = true
		r.log.Warn("a sample that the keepers found wrong is right here", "claim", t.Claim, "advice", adviceDisagree)
	case byFinding:
		clear(tags)
	}
	if t.fruitless {
		r.counters.CheckErrors.Add(1)
		r.setBack(t.task)
		return
	}
	t.tags = tags
	if r.isRecalled(t.task) {
		r.setBack(t.task)
		return
	}
	r.addVotes(t.task)
}
