// Package trust decides how many engines run a sample of a module.
//
// A sample on which a bond rests always runs in two. Any other runs in the machine's
// fastest engine, which may be a runner, once that has passed a trial: it must give the output
// of two engines on [TrialUnits] random units. An engine that is outvoted does not run alone
// again, even after a restart, unless it then gets that unit right.
// docs/benchmarks.md has the odds, and journal/one-engine.md the reasons.
package trust

import (
	"context"
	"crypto/rand"
	"errors"
	"math/bits"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/puzzle"
)

// TrialUnits is eight times a claim's samples, so a bug that a claim could gain by is far likelier to show in the trial.
const TrialUnits = 8 * puzzle.Samples

// ErrOutvoted means that an engine has given another output than two that agreed.
var ErrOutvoted = errors.New("it has given an output that two other engines contradict")

// Module is a puzzle whose fastest engine can earn trust. Package wasm implements it.
type Module interface {
	puzzle.Confirmer
	// Hash names the module, whatever the cost.
	Hash() [32]byte
	// Fastest returns the puzzle in its fastest engine and no other, or nil once that has been outvoted.
	Fastest() puzzle.Batcher
	// Miss returns where the fastest engine was outvoted, at any cost.
	Miss() *Miss
	// Cost is the module's here.
	Cost() uint32
	// Trial returns this process's trial of the module at this cost.
	Trial() *Trial
}

// Trial is random units that no other machine knows, with the outputs that two engines gave. The zero value has none yet.
// All are drawn at once and each must pass, so giving up a slow one hides nothing.
type Trial struct {
	mu    sync.Mutex
	cases []trialCase
	// next is where the search for a unit to run goes on, and passed counts those that have their outputs.
	next, passed int
	// complete is set once all have. Nothing changes after that.
	complete atomic.Bool
}

// trialCase is one unit of a trial. It is stored as it stands.
type trialCase struct {
	Unit   puzzle.Unit
	Output puzzle.Output
	Passed bool
}

// InTurn runs one unit of a trial when the machine can spare a core. It may end the context that it gives the unit, and then return nil.
type InTurn func(ctx context.Context, unit func(context.Context) error) error

// Try runs what is left of the trial of a module's fastest engine, on one core. It returns nil once that may run samples alone,
// and at once for a built-in puzzle. After an error other than [ErrOutvoted], another call goes on from there.
func Try(ctx context.Context, p puzzle.Puzzle) error {
	return TryInTurns(ctx, p, 1, func(ctx context.Context, unit func(context.Context) error) error { return unit(ctx) })
}

// TryInTurns is [Try] on several cores, for a caller that decides when each unit runs.
func TryInTurns(ctx context.Context, p puzzle.Puzzle, cores int, inTurn InTurn) error {
	m, isModule := p.(Module)
	if !isModule {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	ctx, end := context.WithCancel(ctx)
	defer end()
	for range min(cores, Left(m)) {
		group.Go(func() (err error) {
			for err == nil && Left(m) > 0 {
				err = inTurn(ctx, func(ctx context.Context) error { return m.Trial().extend(ctx, m) })
			}
			if err == nil {
				end() // the others may be waiting for their turn
			}
			return err
		})
	}
	err := group.Wait()
	switch {
	case m.Fastest() == nil:
		return ErrOutvoted
	case m.Trial().complete.Load():
		return nil
	}
	return err
}

// Left returns how many units must still pass before a puzzle's fastest engine runs alone. It is 0 if no trial would bring that about.
func Left(p puzzle.Puzzle) int {
	m, isModule := p.(Module)
	if !isModule || m.Fastest() == nil {
		return 0
	}
	t := m.Trial()
	t.mu.Lock()
	defer t.mu.Unlock()
	return TrialUnits - t.passed
}

// extend runs one more unit, unless the trial is complete. Confirming it outvotes any engine that gets it wrong.
func (t *Trial) extend(ctx context.Context, m Module) error {
	place, unit, found := t.take()
	if !found || ctx.Err() != nil {
		return ctx.Err()
	}
	output, err := confirm(ctx, m, unit)
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.cases[place] == (trialCase{Unit: unit}) {
		t.cases[place] = trialCase{Unit: unit, Output: output, Passed: true}
		t.passed++
		t.complete.Store(t.passed == TrialUnits)
	}
	return nil
}

// take returns the next unit that has not passed. It goes round, so one that was given up runs again, and the last few may run twice.
func (t *Trial) take() (place int, _ puzzle.Unit, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.cases) < TrialUnits {
		t.cases = append(t.cases, trialCase{Unit: randomUnit()})
	}
	for range t.cases {
		place, t.next = t.next, (t.next+1)%TrialUnits
		if !t.cases[place].Passed {
			return place, t.cases[place].Unit, true
		}
	}
	return 0, puzzle.Unit{}, false
}

// units returns some of those of a complete trial.
func (t *Trial) units(first, count int) (units []puzzle.Unit) {
	for _, c := range t.cases[first:][:count] {
		units = append(units, c.Unit)
	}
	return units
}

// randomUnit picks a unit of a claim whose score is as likely to be any power of two.
func randomUnit() (unit puzzle.Unit) {
	rand.Read(unit.Job[:])
	score := uint64(1) << mathrand.N(bits.Len64(puzzle.MaxScore))
	unit.Index = mathrand.N(score) // guard: trial-unit
	return unit
}

// trusted returns the puzzle in the one engine of its own that may run a sample alone, or nil.
func trusted(p puzzle.Puzzle, s Sample) puzzle.Batcher {
	if m, isModule := p.(Module); isModule && !s.Confirm && (s.Own || m.Trial().complete.Load()) {
		return m.Fastest()
	}
	return nil
}
