package host

import (
	"context"
	"sync"
	"time"

	"kestrelgrid.example/assay/puzzle/trust"
)

// machineRunner is one runner of a machine. The hosts of a pool take turns at its copies, as they do at the cores.
type machineRunner struct {
	// Runner says whether votes may come from it.
	trust.Runner

	mu       sync.Mutex
	launches map[purpose]*launch
}

// purpose is what a runner is tested against.
type purpose struct {
	puzzle string
	cost   uint32
	// replacedIn is the run whose plan has replaced the puzzle, if any.
	replacedIn *epochRun
}

// launch is one start of a runner. It lasts until the program fails or no host holds it, which may be many epochs.
type launch struct {
	purpose purpose
	// holders changes under the machineRunner's lock.
	holders int
	ctx     context.Context
	end     context.CancelCauseFunc
	// session and startTook are set before started is closed, if the program has passed its tests.
	session   *session
	startTook time.Duration
	// These are closed in turn: after the tests, after the first trial, and once the program is gone.
	started, tried, gone chan struct{}
}

// hold returns the launch for a purpose. If it is new, the caller runs it.
func (m *machineRunner) hold(p purpose) (l *launch, isNew bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l = m.launches[p]
	isNew = !l.serves(p)
	if isNew {
		l = &launch{purpose: p, started: make(chan struct{}), tried: make(chan struct{}), gone: make(chan struct{})}
		l.ctx, l.end = context.WithCancelCause(context.Background())
		m.launches[p] = l
	}
	l.holders++
	return l, isNew
}

// release undoes a hold. The last one ends the launch.
func (m *machineRunner) release(l *launch) (wasLast bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l.holders--
	if l.holders > 0 {
		return false
	}
	l.end(nil)
	if m.launches[l.purpose] == l {
		delete(m.launches, l.purpose)
	}
	return true
}

// serves reports whether a launch, which may be nil, is still of use for a purpose.
func (l *launch) serves(p purpose) bool { return l != nil && l.purpose == p && l.ctx.Err() == nil }

// restartsSooner reports whether a new start would be quicker than the end of the requests under way, which cannot be called off.
func (l *launch) restartsSooner() bool {
	const starts = 3 // the old program must end too, and the new one may get a trial
	select {
	case <-l.started:
		return l.session != nil && l.session.busyFor() > starts*l.startTook
	default:
		return false
	}
}

// awaitEvent reports whether a channel yielded before ctx ended.
func awaitEvent(ctx context.Context, event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	case <-ctx.Done():
		return false
	}
}
