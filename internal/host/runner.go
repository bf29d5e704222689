package host

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/puzzle/runner"
)

const (
	// A runner that has failed is started again after a pause, which doubles each time.
	firstRunnerPause = time.Second

	adviceRunner = "The host works without it meanwhile. Try it with `assay puzzle check --runner`."
)

// supervisor keeps a runner going for the work on one claim. Votes never use the runner:
// a wrong output that it shared with a claimant would make a valid vote on a false claim, and burn the bond.
type supervisor struct {
	start func(context.Context) (*session, error)
	log   *slog.Logger

	// session is the last runner to have passed its tests, or nil.
	session atomic.Pointer[session]
	// tried is closed once the first start has succeeded or failed.
	tried chan struct{}
}

// startRunner has the claim's work done by the host's runner, if it has one, until ctx ends.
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
	s := &supervisor{start: start, log: c.log, tried: make(chan struct{})}
	c.supervisor = s
	c.host.running.Go(func() { s.run(ctx) })
	select {
	case <-s.tried:
	case <-time.After(c.stepLength()):
	}
}

// blameRunner stops the use of a runner that may have computed a wrong sample of the claim.
func (c *claimant) blameRunner() {
	if c.supervisor == nil || c.supervisor.session.Load() == nil {
		return
	}
	c.host.runnerWrongOn.Store(c.params().GetPuzzle())
	c.log.Error("the runner is no longer used, as a sample of its work is wrong",
		"advice", "Repair it, try it with `assay puzzle check --runner`, and restart the host.")
}

// run starts the runner, and starts it again whenever it crashes, hangs or breaks the protocol.
func (s *supervisor) run(ctx context.Context) {
	noteTried := sync.OnceFunc(func() { close(s.tried) })
	for pause := firstRunnerPause; ; pause *= 2 {
		err := s.runOnce(ctx, noteTried)
		switch {
		case ctx.Err() != nil, errors.Is(err, context.Canceled):
			return
		case errors.Is(err, runner.ErrWrong):
			s.log.Error("the runner is not used in this epoch", "why", err, "advice", adviceRunner)
			return
		}
		s.log.Warn("the runner failed", "why", err, "restart_in", pause, "advice", adviceRunner)
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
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
