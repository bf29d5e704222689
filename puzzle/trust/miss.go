package trust

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/puzzle"
)

// Miss is the first unit of a module on which an engine was outvoted. The zero value has none.
type Miss struct {
	unit atomic.Pointer[puzzle.Unit]
	// watchers has a wake.Nudge for each Remember. A module outlives them, so it keeps no channel of its own.
	watchers sync.Map
}

// Note records a unit, unless there is one already.
func (m *Miss) Note(unit puzzle.Unit) {
	if !m.unit.CompareAndSwap(nil, &unit) {
		return
	}
	for watcher := range m.watchers.Range {
		watcher.(wake.Nudge).Send()
	}
}

// Happened reports whether the engine has been outvoted.
func (m *Miss) Happened() bool { return m.unit.Load() != nil }

// Store keeps, over restarts, the units that a machine's engines have got wrong, and their trials. A module is named by its hash.
type Store interface {
	// LoadTrial returns nil if there is none of that name.
	LoadTrial(name [32]byte) ([]byte, error)
	SaveTrial(name [32]byte, trial []byte) error
	Load(module [32]byte) ([]puzzle.Unit, error)
	Add(module [32]byte, unit puzzle.Unit) error
}

// Remember gives the fastest engine and the runner the stored units again, and then stores any that they miss until ctx ends.
// So a bug that is too rare for the trial stays found after a restart, and an engine that has been mended needs no pardon.
// It also takes up the trial where this program left it on this processor, and stores how far that gets.
// Nothing else waits for it, so a store that hangs holds up no sample.
func Remember(ctx context.Context, m Module, runner *Runner, store Store) error {
	stored, err := store.Load(m.Hash())
	if err != nil {
		return err
	}
	runner.recordOn(m).earlier.Store(new(slices.Clone(stored)))
	runner.retry(ctx, m, runner.workingOn(m))
	kept := keptTrial{module: m, store: store}
	// The trial comes second, so that an engine which it passed and which was outvoted later never runs alone.
	if ctx.Err() == nil {
		err = kept.restore()
	}
	misses, missed := []*Miss{m.Miss(), &runner.recordOn(m).miss}, make(wake.Nudge, 1)
	for _, miss := range misses {
		miss.watchers.Store(missed, nil)
		defer miss.watchers.Delete(missed)
	}
	for ended := false; ; {
		for _, miss := range misses {
			unit := miss.unit.Load()
			if unit == nil || slices.Contains(stored, *unit) {
				continue
			}
			if err := store.Add(m.Hash(), *unit); err != nil {
				return err
			}
			stored = append(stored, *unit)
		}
		if ended {
			return err
		}
		select {
		case <-missed:
		case <-kept.due():
			err = kept.save()
		case <-ctx.Done():
			ended = true
		}
	}
}

// Doubt gives the fastest engine and the runner some units that this machine may have got wrong. A runner that starts later gets them then.
func (r *Runner) Doubt(ctx context.Context, m Module, units []puzzle.Unit) {
	r.recordOn(m).doubted.Store(&units)
	r.retry(ctx, m, r.workingOn(m))
}

// workingOn returns how to ask the program that works on a module, or nil if there is none.
func (r *Runner) workingOn(m Module) Ask {
	if now := r.recordOn(m).working.Load(); now != nil && now.ctx.Err() == nil {
		return now.ask
	}
	return nil
}

// retry confirms the units that are doubted, or that earlier processes stored. That outvotes whatever still gets one wrong. With no runner, ask is nil.
func (r *Runner) retry(ctx context.Context, m Module, ask Ask) {
	known, none := r.recordOn(m), new([]puzzle.Unit)
	for _, unit := range slices.Concat(*cmp.Or(known.earlier.Load(), none), *cmp.Or(known.doubted.Load(), none)) {
		right, err := confirm(ctx, m, unit)
		if err != nil || ask == nil {
			continue // a unit with no result outvotes nothing
		}
		var answer [1]puzzle.Output
		_, err = ask(ctx, []puzzle.Unit{unit}, answer[:])
		if err == nil && answer[0] != right {
			r.Outvote(m, unit)
		}
	}
}
