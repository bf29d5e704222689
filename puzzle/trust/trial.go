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
	// Trial returns this process's trial of the module at this cost.
	Trial() *Trial
}

// Trial is random units that no other machine knows, with the outputs that two engines gave. The zero value has none yet.
type Trial struct {
	// mu is held while a unit runs, so the trial takes one core however many callers wait for it.
	mu      sync.Mutex
	units   []puzzle.Unit
	outputs []puzzle.Output
	// complete is set once there are TrialUnits. Nothing changes after that.
	complete atomic.Bool
}

// Try runs what is left of the trial of a module's fastest engine. It returns nil once that may run samples alone,
// and at once for a built-in puzzle. After an error other than [ErrOutvoted], another call goes on from there.
func Try(ctx context.Context, p puzzle.Puzzle) error {
	return TryInTurns(ctx, p, func(_ context.Context, unit func() error) error { return unit() })
}

// TryInTurns is [Try] for a caller that decides when each unit runs.
func TryInTurns(ctx context.Context, p puzzle.Puzzle, inTurn func(ctx context.Context, unit func() error) error) error {
	m, isModule := p.(Module)
	if !isModule {
		return nil
	}
	for m.Fastest() != nil {
		if m.Trial().complete.Load() {
			return nil
		}
		if err := inTurn(ctx, func() error { return m.Trial().extend(ctx, m) }); err != nil {
			return err
		}
	}
	return ErrOutvoted
}

// extend adds one unit, unless the trial is complete. Confirming it outvotes any engine that gets it wrong.
func (t *Trial) extend(ctx context.Context, m Module) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.complete.Load() || ctx.Err() != nil {
		return ctx.Err()
	}
	unit := randomUnit()
	output, err := confirm(ctx, m, unit)
	if err != nil {
		return err
	}
	t.units = append(t.units, unit)
	t.outputs = append(t.outputs, output)
	t.complete.Store(len(t.units) == TrialUnits)
	return nil
}

// randomUnit picks a unit of a claim whose score is as likely to be any power of two.
func randomUnit() (unit puzzle.Unit) {
	rand.Read(unit.Job[:])
	score := uint64(1) << mathrand.N(bits.Len64(puzzle.MaxScore))
	unit.Index = mathrand.N(score) // guard: trial-unit
	return unit
}

// trusted returns the puzzle in the one engine of its own that may run samples alone, or nil.
func trusted(p puzzle.Puzzle) puzzle.Batcher {
	if m, isModule := p.(Module); isModule && m.Trial().complete.Load() {
		return m.Fastest()
	}
	return nil
}
