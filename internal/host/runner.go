package host

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/trust"
)

const adviceWrongRunner = "Repair it, try it with `assay puzzle check --runner`, and restart the host."

// supervisor keeps a runner going for one claimant.
type supervisor struct {
	// session is the last runner to have passed its tests, or nil.
	session atomic.Pointer[session]
	// started is closed once the first start has succeeded or failed.
	started chan struct{}
}

func (t *epochRun) hasRunner() bool {
	return len(t.host.config.Runner.Command) > 0 && t.host.runnerWrongOn.Load() != t.params().GetPuzzle()
}

func (t *epochRun) purpose() purpose {
	p := purpose{puzzle: t.params().GetPuzzle(), cost: t.params().GetCost()}
	if t.plan.Work != nil {
		p.replacedIn = t
	}
	return p
}

// prepareRunner stops a runner that a new run has no use for or would wait long for, and starts one while the epoch waits, when time is not paid.
// That is tried once, and pauses no customer's job. The caller holds the host's lock. See journal/early-runner.md.
func (t *epochRun) prepareRunner(v *view) {
	willWork := t.hasRunner() && t.target > 0 && !t.missesEpoch(v)
	if !willWork || !t.host.launch.serves(t.purpose()) || len(t.epoch.GetChallenge()) > 0 && t.host.launch.restartsSooner() {
		t.host.releaseRunner()
	}
	if !willWork || len(t.epoch.GetChallenge()) > 0 {
		return
	}
	l := t.holdRunner()
	t.host.running.Go(func() {
		if awaitEvent(t.ctx, l.gone) && !errors.Is(context.Cause(l.ctx), context.Canceled) {
			t.log.Info("the runner is not ready, and starts again with the work", "why", context.Cause(l.ctx))
		}
	})
}

// holdRunner returns a launch that serves the run, and starts one if the machine has none. The caller holds the host's lock.
func (t *epochRun) holdRunner() *launch {
	h := t.host
	if h.launch.serves(t.purpose()) {
		return h.launch
	}
	h.releaseRunner()
	l, isNew := h.runner.hold(t.purpose())
	h.launch = l
	if isNew {
		go t.runLaunch(l, h.stopped)
	}
	return l
}

// releaseRunner lets go of the host's launch, if it has one. The caller holds the lock.
func (h *Host) releaseRunner() {
	l := h.launch
	if l == nil {
		return
	}
	h.launch = nil
	wasLast := h.runner.release(l)
	if wasLast {
		h.stopped = l
		h.running.Go(func() { <-l.gone })
	}
}

// runLaunch starts a program once any earlier one has left its device, and offers it for votes until the launch ends.
func (t *epochRun) runLaunch(l, earlier *launch) {
	defer close(l.gone)
	noteTried := sync.OnceFunc(func() { close(l.tried) })
	defer noteTried()
	if earlier != nil {
		<-earlier.gone
	}
	h := t.host
	p, err := h.loadPuzzle(l.ctx, t.params())
	if err == nil {
		p = t.plan.work(p)
		start := time.Now()
		l.session, err = startSession(l.ctx, h.config.startRunner, h.config.Runner, h.config.Pool, p, l.purpose.cost)
		l.startTook = time.Since(start)
	}
	close(l.started)
	if err != nil {
		l.end(err)
		return
	}
	s := l.session
	defer s.program.Close()
	h.log.Info("the runner passed its tests", "copies", s.copies)
	for s.ctx.Err() == nil {
		h.voteWith(s, p)
		noteTried()
		awaitEvent(s.ctx, s.tryAgain)
	}
	l.end(context.Cause(s.ctx))
}

// startRunner has the host's runner, if it has one, do the claim's work and a module's votes until the run ends.
// It waits for the runner only as long as a step of work would take.
func (c *claimant) startRunner() {
	if !c.hasRunner() {
		return
	}
	s := &supervisor{started: make(chan struct{})}
	c.supervisor = s
	noteStarted := sync.OnceFunc(func() { close(s.started) })
	c.host.running.Go(func() {
		runner.Supervise(c.ctx, c.log, func() error { return s.follow(c.epochRun, noteStarted) })
	})
	wake.Sleep(c.ctx, c.stepLength(), s.started)
}

// follow uses one launch, and returns why that or the run has ended.
func (s *supervisor) follow(t *epochRun, noteStarted func()) error {
	defer noteStarted()
	l, err := t.holdRunnerUnlessOver()
	if err != nil {
		return err
	}
	if awaitEvent(t.ctx, l.started) && l.session != nil {
		s.session.Store(l.session.withOwnTimings())
	}
	noteStarted()
	awaitEvent(t.ctx, l.gone)
	return cmp.Or(t.ctx.Err(), context.Cause(l.ctx))
}

func (t *epochRun) holdRunnerUnlessOver() (*launch, error) {
	t.host.mu.Lock()
	defer t.host.mu.Unlock()
	if err := cmp.Or(t.host.life.Err(), t.ctx.Err()); err != nil {
		return nil, err
	}
	return t.holdRunner(), nil
}

// blameRunner stops the use of a runner that may have got a unit of the claim wrong. An earlier process may have had another.
func (c *claimant) blameRunner(index uint64) {
	if c.supervisor.last() == nil || index < c.adopted {
		return
	}
	c.host.runnerWrongOn.Store(c.params().GetPuzzle())
	c.host.runner.Outvote(c.work.puzzle, puzzle.Unit{Job: c.work.job, Index: index})
	c.log.Error("the runner is no longer used, as a sample of its work is wrong", "advice", adviceWrongRunner)
}

// dropOutvotedRunner stops the use of a runner that its trial or a vote has shown to be wrong.
// The work begins again without it, unless that has been claimed.
func (c *claimant) dropOutvotedRunner() {
	m, isModule := c.work.puzzle.(trust.Module)
	s := c.supervisor.current()
	if s == nil || !isModule || !c.host.runner.Outvoted(m) {
		return
	}
	c.host.runnerWrongOn.Store(c.params().GetPuzzle())
	s.end(trust.ErrOutvoted)
	c.log.Error("the runner is no longer used, as it has been outvoted", "advice", adviceWrongRunner)
	if c.sent == 0 {
		c.outputs, c.saved, c.adopted = c.newOutputs(), 0, 0
	}
}

// tryAgain gives a runner that has lost its race with the module another, since the machine may just have been busy.
func (s *supervisor) tryAgain() {
	if now := s.current(); now != nil {
		select {
		case now.tryAgain <- struct{}{}:
		default:
		}
	}
}

// last returns the last runner to have passed its tests, or nil. A host with no runner has a nil supervisor.
func (s *supervisor) last() *session {
	if s == nil {
		return nil
	}
	return s.session.Load()
}

// current returns the session to work with, or nil if no runner is ready.
func (s *supervisor) current() *session {
	if now := s.last(); now != nil && now.ctx.Err() == nil {
		return now
	}
	return nil
}

// await is current, once the first start has succeeded or failed or ctx has ended.
func (s *supervisor) await(ctx context.Context) *session {
	if s != nil {
		awaitEvent(ctx, s.started)
	}
	return s.current()
}
