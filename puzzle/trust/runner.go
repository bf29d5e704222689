package trust

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/puzzle"
)

const (
	// trialBatch is the most units in one request of a runner's trial. A validator asks for about as many.
	trialBatch = 16
	// slowPatience is how long a trial goes on with a runner that has not yet beaten the module.
	slowPatience = time.Second
)

// ErrSlower means that a runner takes longer over scattered units than the module does, as one with much latency would.
var ErrSlower = errors.New("it is no faster than the module at single units")

// Ask has a runner's program set outputs[i] to the output of units[i].
// It returns how long the program took, without any wait for it to be free.
type Ask func(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) (time.Duration, error)

// Runner is what a machine knows of its runner, over all the times that it starts the program.
// The zero value trusts it with nothing. It is safe for concurrent use.
type Runner struct {
	// records has a *record for each module's hash.
	records sync.Map
	// passed and slowIn are the last trials that it ended in each way.
	passed, slowIn atomic.Pointer[Trial]
	admitted       atomic.Pointer[program]
}

// record is what a runner has got wrong of one module, and what any engine did before the process began.
type record struct {
	miss    Miss
	earlier atomic.Pointer[[]puzzle.Unit]
}

func (r *Runner) recordOn(m Module) *record {
	known, found := r.records.Load(m.Hash())
	if !found {
		known, _ = r.records.LoadOrStore(m.Hash(), new(record))
	}
	return known.(*record)
}

// program is one start of a runner. It answers for the module and cost of a trial, until its context ends.
type program struct {
	ctx   context.Context
	ask   Ask
	trial *Trial
}

// Admit has a program run a module's samples until ctx ends, once it has passed the trial. An error says why it will not.
func (r *Runner) Admit(ctx context.Context, m Module, ask Ask) error {
	t := m.Trial()
	switch {
	case r.Outvoted(m):
		return ErrOutvoted
	case r.slowIn.Load() == t && m.Fastest() != nil:
		return ErrSlower
	case r.passed.Load() != t:
		if err := r.try(ctx, m, ask); err != nil {
			return err
		}
	}
	r.passed.Store(t)
	r.admitted.Store(&program{ctx, ask, t})
	r.retry(ctx, m)
	if r.Outvoted(m) {
		return ErrOutvoted
	}
	return nil
}

// try asks a program for all the trial's units. Each side is judged by its best time, as other programs can only add to one.
func (r *Runner) try(ctx context.Context, m Module, ask Ask) error {
	t := m.Trial()
	for !t.complete.Load() {
		if err := t.extend(ctx, m); err != nil {
			return err
		}
	}
	toBeat, err := timeModule(ctx, m, t.units[:trialBatch])
	if err != nil {
		return err
	}
	best, spent := time.Duration(math.MaxInt64), time.Duration(0)
	for done := 0; done < len(t.units) && (best < toBeat || spent < slowPatience); {
		size := min(done+1, trialBatch, len(t.units)-done)
		answers := make([]puzzle.Output, size)
		took, err := ask(ctx, t.units[done:][:size], answers)
		if err != nil {
			return err
		}
		best = min(best, took/time.Duration(size))
		spent += took
		for _, answer := range answers {
			if answer != t.outputs[done] {
				r.Outvote(m, t.units[done])
				return ErrOutvoted
			}
			done++
		}
	}
	if best >= toBeat {
		r.slowIn.Store(t)
		return ErrSlower
	}
	return nil
}

// timeModule returns the least time that any of some units takes as a sample, with no runner.
func timeModule(ctx context.Context, m Module, units []puzzle.Unit) (time.Duration, error) {
	best := time.Duration(math.MaxInt64)
	for _, unit := range units {
		start := time.Now()
		if _, err := computeInModule(ctx, m, Sample{Unit: unit}); err != nil {
			return 0, err
		}
		best = min(best, time.Since(start))
	}
	return best, nil
}

// Outvote notes that the runner has got a unit of a puzzle wrong.
func (r *Runner) Outvote(p puzzle.Puzzle, unit puzzle.Unit) {
	if m, isModule := p.(Module); isModule {
		r.recordOn(m).miss.Note(unit)
	}
}

// Outvoted reports whether the runner has got a unit of a module wrong, at any cost.
func (r *Runner) Outvoted(m Module) bool { return r.recordOn(m).miss.Happened() }

// Runs reports whether the runner, which may be nil, now runs a puzzle's samples.
func (r *Runner) Runs(p puzzle.Puzzle) bool { return r.programFor(p) != nil }

func (r *Runner) programFor(p puzzle.Puzzle) *program {
	m, isModule := p.(Module)
	if r == nil || !isModule {
		return nil
	}
	if now := r.admitted.Load(); now != nil && now.trial == m.Trial() && now.ctx.Err() == nil && !r.Outvoted(m) {
		return now
	}
	return nil
}

// answer returns the runner's outputs for some samples, or nil if it gives none.
func (r *Runner) answer(ctx context.Context, p puzzle.Puzzle, samples []Sample) []puzzle.Output {
	now := r.programFor(p)
	if now == nil {
		return nil
	}
	units, outputs := make([]puzzle.Unit, len(samples)), make([]puzzle.Output, len(samples))
	for i, s := range samples {
		units[i] = s.Unit
	}
	if _, err := now.ask(ctx, units, outputs); err != nil {
		return nil // whoever started the program reports that
	}
	return outputs
}
