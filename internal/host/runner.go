package host

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
)

const adviceWrongRunner = "Repair it, try it with `assay puzzle check --runner`, and restart the host."

// supervisor keeps a runner going for one term.
type supervisor struct {
	start func(context.Context) (*session, error)
	// offer is called with each session once the work can use it.
	offer func(*session)
	log   *slog.Logger

	// session is the last runner to have passed its tests, or nil.
	session atomic.Pointer[session]
	// tried is closed once the first start has succeeded or failed.
	tried chan struct{}
}

// startRunner has the host's runner, if it has one, do the claim's work and a module's votes until ctx ends.
// It waits for the runner only as long as a step of work would take.
func (c *claimant) startRunner(ctx context.Context) {
	config := &c.host.config
	if len(config.Runner.Command) == 0 || c.host.runnerWrongOn.Load() == c.params().GetPuzzle() {
		return
	}
	p, cost := c.work.puzzle, c.params().GetCost()
	start := func(ctx context.Context) (*session, error) {
		return startSession(ctx, config.startRunner, config.Runner, config.Pool, p, cost)
	}
	s := &supervisor{start: start, offer: func(s *session) { c.voteWith(s, p) }, log: c.log, tried: make(chan struct{})}
	c.supervisor = s
	c.host.running.Go(func() { s.run(ctx) })
	select {
	case <-s.tried:
	case <-time.After(c.stepLength()):
	}
}

// blameRunner stops the use of a runner that may have got a unit of the claim wrong.
func (c *claimant) blameRunner(index uint64) {
	if c.supervisor == nil || c.supervisor.session.Load() == nil {
		return
	}
	c.host.runnerWrongOn.Store(c.params().GetPuzzle())
	c.host.runner.Outvote(c.work.puzzle, puzzle.Unit{Job: c.work.job, Index: index})
	c.log.Error("the runner is no longer used, as a sample of its work is wrong", "advice", adviceWrongRunner)
}

func (s *supervisor) run(ctx context.Context) {
	noteTried := sync.OnceFunc(func() { close(s.tried) })
	runner.Supervise(ctx, s.log, func() error { return s.runOnce(ctx, noteTried) })
}

func (s *supervisor) runOnce(ctx context.Context, noteTried func()) error {
	defer noteTried()
	next, err := s.start(ctx)
	if err != nil {
		return err
	}
	defer next.program.Close()
	s.session.Store(next)
	s.log.Info("the runner passed its tests", "copies", next.copies)
	noteTried()
	s.offer(next)
	<-next.ctx.Done()
	return context.Cause(next.ctx)
}

// current returns the session to work with, or nil if no runner is ready.
func (s *supervisor) current() *session {
	if s == nil {
		return nil
	}
	if now := s.session.Load(); now != nil && now.ctx.Err() == nil {
		return now
	}
	return nil
}

// await is current, once the first start has succeeded or failed or ctx has ended.
func (s *supervisor) await(ctx context.Context) *session {
	if s == nil {
		return nil
	}
	select {
	case <-s.tried:
	case <-ctx.Done():
	}
	return s.current()
}
