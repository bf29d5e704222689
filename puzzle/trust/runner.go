package trust

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/stopwatch"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// trialBatch is the most units in one request of a runner's trial. A validator asks for about as many.
	trialBatch = 16
	// slowPatience is how far a runner may fall behind the module, in its trial and after it.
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
	// passed is the last trial that it has passed.
	passed atomic.Pointer[Trial]
	// admitted has the running *program, if any, for each *Trial.
	admitted sync.Map
}

// record is what a runner has got wrong of one module, and what any engine did before the process began.
type record struct {
	miss    Miss
	earlier atomic.Pointer[[]puzzle.Unit]
	// doubted has the units that Doubt was last given.
	doubted atomic.Pointer[[]puzzle.Unit]
	// working is the last program to answer its trial rightly, however slowly. It gets those units, whichever of the two comes first.
	working atomic.Pointer[program]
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
	ctx context.Context
	ask Ask

	mu sync.Mutex
	// module is how long samples have taken without the runner: in its trial, and whenever it was late.
	module laps
	// behind is how much longer its answers have lately taken than the module would have, up to slowPatience.
	behind time.Duration
}

// askInTime waits for an answer as long as the module would take, and for what is left of slowPatience.
// So a runner that hangs or turns slow at most doubles a sample's time, and is used in full once it is fast again.
func (p *program) askInTime(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) error {
	start := time.Now()
	p.mu.Lock()
	inModule := p.module.timeFor(len(units))
	patience := inModule + slowPatience - p.behind
	p.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := p.ask(ctx, units, outputs)
	lost := time.Since(start)
	if err == nil {
		lost -= inModule
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.behind = min(max(p.behind+lost, 0), slowPatience)
	return err
}

// noteModule records what a sample took in one engine in place of a program, which may be nil.
// So on a busy machine the runner is held to what the module does there, and not on an idle one.
func (p *program) noteModule(took time.Duration) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.module.add(took, 1)
}

// Admit has a program run a module's samples until ctx ends, once it has passed the trial. An error says why it will not.
func (r *Runner) Admit(ctx context.Context, m Module, ask Ask) error {
	t := m.Trial()
	if r.Outvoted(m) {
		return ErrOutvoted
	}
	for !t.complete.Load() {
		if err := t.extend(ctx, m); err != nil {
			return err
		}
	}
	module, err := timeModule(ctx, m, t.units(0, trialBatch))
	if err == nil && r.passed.Load() != t {
		err = r.try(ctx, m, ask, module)
	}
	if err == nil {
		r.passed.Store(t)
		admitted := &program{ctx: ctx, ask: ask, module: module}
		r.admitted.Store(t, admitted)
		context.AfterFunc(ctx, func() { r.admitted.CompareAndDelete(t, admitted) })
	}
	// One that is too slow for samples may still do a host's work.
	if err == nil || errors.Is(err, ErrSlower) {
		r.recordOn(m).working.Store(&program{ctx: ctx, ask: ask})
		r.retry(ctx, m, ask)
	}
	if r.Outvoted(m) {
		return ErrOutvoted
	}
	return err
}

// try asks a program for all the trial's units, in a race with the module.
func (r *Runner) try(ctx context.Context, m Module, ask Ask, module laps) error {
	t := m.Trial()
	var runner laps
	for runner.units < TrialUnits && !runner.isFarBehind(module) {
		first := runner.units
		answers := make([]puzzle.Output, min(first+1, trialBatch, TrialUnits-first))
		took, err := ask(ctx, t.units(first, len(answers)), answers)
		if err != nil {
			return err
		}
		for i, answer := range answers {
			if right := t.cases[first+i]; answer != right.Output {
				r.Outvote(m, right.Unit)
				return ErrOutvoted
			}
		}
		runner.add(took, len(answers))
	}
	if runner.isFarBehind(module) || runner.best >= module.best {
		return ErrSlower
	}
	return nil
}

// laps sums one side's times in a race.
type laps struct {
	units int
	// total is that of all requests, and longest that of one. best is the least for a unit, as other programs can only add to a time.
	total, longest, best time.Duration
}

func (l *laps) add(took time.Duration, units int) {
	if each := took / time.Duration(units); l.units == 0 || each < l.best {
		l.best = each
	}
	l.units += units
	l.total += took
	l.longest = max(l.longest, took)
}

// isFarBehind leaves out the longest request, in which the machine may have paused.
func (l *laps) isFarBehind(other laps) bool {
	return l.total-l.longest > slowPatience+other.timeFor(l.units)
}

func (l *laps) timeFor(units int) time.Duration {
	return l.total * time.Duration(units) / time.Duration(l.units)
}

// timeModule times some units as samples, with no runner.
func timeModule(ctx context.Context, m Module, units []puzzle.Unit) (times laps, _ error) {
	for _, unit := range units {
		watch := stopwatch.Start()
		if _, err := computeInModule(ctx, m, Sample{Unit: unit}); err != nil {
			return times, err
		}
		times.add(watch.Elapsed(), 1)
	}
	return times, nil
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
	admitted, _ := r.admitted.Load(m.Trial())
	if now, found := admitted.(*program); found && now.ctx.Err() == nil && !r.Outvoted(m) {
		return now
	}
	return nil
}

// answer returns the runner's outputs for some samples, or nil if it gives none in time.
func (r *Runner) answer(ctx context.Context, p puzzle.Puzzle, samples []Sample) []puzzle.Output {
	now := r.programFor(p)
	if now == nil {
		return nil
	}
	units, outputs := make([]puzzle.Unit, len(samples)), make([]puzzle.Output, len(samples))
	for i, s := range samples {
		units[i] = s.Unit
	}
	if err := now.askInTime(ctx, units, outputs); err != nil {
		return nil // whoever started the program reports a failure
	}
	return outputs
}
