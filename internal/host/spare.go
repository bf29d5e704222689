package host

import (
	"context"
	"sync"

	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/trust"
)

// spareTime is the time in which a pool's cores earn nothing. An engine's trial runs only then, as
// it takes a costly module most of an hour of one core. See journal/costly-units.md.
type spareTime struct {
	// trier has room for the one host that runs a trial.
	trier chan struct{}
	// freed fires when work ends, or a core comes free.
	freed wake.Signal

	mu sync.Mutex
	// working counts the hosts that work on a claim, whether with the cores or a runner.
	working int
	// units has what ends each unit of the trial that is under way.
	units map[*context.CancelFunc]bool
}

// beginWork takes all cores from any trial, until the function that it returns is called.
func (s *spareTime) beginWork() (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.working++
	for cancel := range s.units {
		(*cancel)()
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.working--
		s.freed.Fire()
	}
}

// awaitEndOfWork returns once no host works on a claim, or ctx has ended.
func (s *spareTime) awaitEndOfWork(ctx context.Context) {
	s.await(ctx, func() bool { return s.working == 0 })
}

// await calls isDone under the lock, until it returns true or ctx ends. It reports which.
func (s *spareTime) await(ctx context.Context, isDone func() bool) bool {
	for {
		freed := s.freed.Wait()
		s.mu.Lock()
		done := isDone()
		s.mu.Unlock()
		if done || !awaitEvent(ctx, freed) {
			return done
		}
	}
}

// try runs what is left of a puzzle's trial, on the cores that are spare.
func (p *Pool) try(ctx context.Context, of puzzle.Puzzle) error {
	if trust.Left(of) > 0 {
		select {
		case p.spare.trier <- struct{}{}:
			defer func() { <-p.spare.trier }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return trust.TryInTurns(ctx, of, p.Cores(), p.onSpareCore)
}

// onSpareCore is a [trust.InTurn]. Work ends the unit at once. Checks do not wait for it, but share its core until it is done.
func (p *Pool) onSpareCore(ctx context.Context, unit func(context.Context) error) error {
	s := &p.spare
	lent, cancel := context.WithCancel(ctx)
	defer cancel()
	takeCore := func() bool {
		isSpare := s.working == 0 && len(p.cores)+len(p.urgent)+len(s.units) < p.Cores()
		if isSpare {
			s.units[&cancel] = true
		}
		return isSpare
	}
	if !s.await(ctx, takeCore) {
		return ctx.Err()
	}
	err := unit(lent)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.units, &cancel)
	if lent.Err() != nil {
		return ctx.Err()
	}
	return err
}
