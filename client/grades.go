package client

import (
	"sync"
	"time"
)

const (
	// avoidFor is how long a client prefers other keepers to one that was slow or overloaded.
	avoidFor = time.Minute
	// firstTolerance is the delay at which a keeper counts as slow. It grows toleranceGrowth times with
	// each keeper that is avoided already: if the next is no faster, the fault is not the keeper's.
	firstTolerance  = 2 * time.Second
	toleranceGrowth = 4
)

// grades are what one client has made of each keeper's answers to real calls.
// Clients that share connections grade apart, so that they do not all move at once.
type grades struct {
	mu       sync.Mutex
	byKeeper map[uint64]grade
}

type grade struct {
	// delay is the last answer's lateness, plus half of the one before, and so on.
	delay      time.Duration
	avoidUntil time.Time
}

// note takes in how late one answer was.
func (g *grades) note(keeper uint64, lateness time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.byKeeper[keeper]
	now.delay = now.delay/2 + lateness
	if now.delay > g.tolerance() {
		now = avoided()
	}
	g.byKeeper[keeper] = now
}

// avoid turns the client away from a keeper, and reports whether it avoided none so far.
func (g *grades) avoid(keeper uint64) (first bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	first = g.tolerance() == firstTolerance
	g.byKeeper[keeper] = avoided()
	return first
}

func avoided() grade { return grade{avoidUntil: time.Now().Add(avoidFor)} }

// avoidedUntil returns the zero time for a keeper that is not avoided.
func (g *grades) avoidedUntil(keeper uint64) time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	if until := g.byKeeper[keeper].avoidUntil; time.Now().Before(until) {
		return until
	}
	return time.Time{}
}

// untroubled reports whether the client avoids no keeper.
func (g *grades) untroubled() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.tolerance() == firstTolerance
}

// intolerable reports whether a call is so late that it is worth sending again elsewhere.
func (g *grades) intolerable(lateness time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return lateness > g.tolerance()+lookEvery/2
}

func (g *grades) tolerance() time.Duration {
	tolerance := firstTolerance
	for _, grade := range g.byKeeper {
		if time.Now().Before(grade.avoidUntil) {
			tolerance *= toleranceGrowth
		}
	}
	return tolerance
}
