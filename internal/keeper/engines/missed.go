package engines

import (
	"context"
	"slices"
	"sync"

	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/trust"
)

// MostMissed bounds the units that a process learns of. One is enough to show a bug.
const MostMissed = 64

// Unit is a unit of the module with some hash.
type Unit struct {
	Module [32]byte
	puzzle.Unit
}

// Missed is the units on which an engine of a keeper, or of any of its checkers, has been outvoted.
// Each machine tries its own engines on all of them, so what one has found, all know.
type Missed struct {
	// Store is the keeper's disk. A checker's is NoStore.
	trust.Store
	// OnLearnt fires when All has grown.
	OnLearnt wake.Signal

	mu    sync.Mutex
	units []Unit
}

// All returns the units that this process knows of. It does not wait for the disk.
func (m *Missed) All() []Unit {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.units)
}

// Learn notes a unit. It does not wait for the disk.
func (m *Missed) Learn(unit Unit) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.units) < MostMissed && !slices.Contains(m.units, unit) {
		m.units = append(m.units, unit)
		m.OnLearnt.Fire()
	}
}

// Add is Learn, and stores the unit.
func (m *Missed) Add(module [32]byte, unit puzzle.Unit) error {
	m.Learn(Unit{module, unit})
	return m.Store.Add(module, unit)
}

// Load learns a module's stored units, stores those that it has learnt elsewhere, and returns both.
func (m *Missed) Load(module [32]byte) ([]puzzle.Unit, error) {
	units, err := m.Store.Load(module)
	for _, unit := range units {
		m.Learn(Unit{module, unit})
	}
	for _, learnt := range m.All() {
		if err == nil && learnt.Module == module && !slices.Contains(units, learnt.Unit) {
			units, err = append(units, learnt.Unit), m.Store.Add(module, learnt.Unit)
		}
	}
	return units, err
}

// remember is [trust.Remember], begun again whenever a unit is learnt.
func (m *Missed) remember(ctx context.Context, module trust.Module, runner *trust.Runner) (err error) {
	for ctx.Err() == nil && err == nil {
		learnt := m.OnLearnt.Wait()
		current, outdate := context.WithCancel(ctx)
		go func() {
			defer outdate()
			select {
			case <-learnt:
			case <-current.Done():
			}
		}()
		err = trust.Remember(current, module, runner, m)
		outdate()
	}
	return err
}

// NoStore keeps nothing.
type NoStore struct{}

// Load finds no unit.
func (NoStore) Load([32]byte) ([]puzzle.Unit, error) { return nil, nil }

// Add drops a unit.
func (NoStore) Add([32]byte, puzzle.Unit) error { return nil }

// LoadTrial finds no trial.
func (NoStore) LoadTrial([32]byte) ([]byte, error) { return nil, nil }

// SaveTrial drops a trial.
func (NoStore) SaveTrial([32]byte, []byte) error { return nil }
