package host

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
)

const (
	// A runner has runnerLatency for a request, and runnerSlowdown times as long as that should take.
	// The same goes for each pause within its answer.
	runnerLatency  = 3 * time.Second
	runnerSlowdown = 3
)

// program is a runner that has passed its tests. *runner.Runner implements it.
type program interface {
	WorkAloud(ctx context.Context, job puzzle.Job, first uint64, outputs []byte, heard func()) error
	Units(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) (time.Duration, error)
	Close()
}

type runnerStarter func(ctx context.Context, config runner.Config, right puzzle.Puzzle, cost uint32) (program, error)

func startProgram(ctx context.Context, config runner.Config, right puzzle.Puzzle, cost uint32) (program, error) {
	return runner.Start(ctx, config, right, cost)
}

// session is one run of a runner. Its context ends with the first error.
type session struct {
	program program
	copies  int
	// busy has an item for each request that is under way.
	busy chan struct{}
	// dueAt is when the newest request of the work should be answered.
	dueAt   *atomic.Pointer[time.Time]
	ctx     context.Context
	end     context.CancelCauseFunc
	timings timings
	// tryAgain asks for another trial, if votes do not use the runner.
	tryAgain chan struct{}
}

// startSession starts and tests a runner. The caller closes its program.
func startSession(ctx context.Context, start runnerStarter, config runner.Config, pool *Pool, p puzzle.Puzzle, cost uint32) (*session, error) {
	config.Copies = min(cmp.Or(config.Copies, pool.Cores()), pool.Cores())
	started, err := start(ctx, config, p, cost)
	if err != nil {
		return nil, err
	}
	return newSession(ctx, started, config.Copies), nil
}

func newSession(ctx context.Context, p program, copies int) *session {
	s := &session{program: p, copies: copies, busy: make(chan struct{}, copies), dueAt: new(atomic.Pointer[time.Time]), tryAgain: make(chan struct{})}
	s.ctx, s.end = context.WithCancelCause(ctx)
	return s
}

// withOwnTimings returns the same run for one claimant, whose requests are sized by its own answers alone.
func (s *session) withOwnTimings() *session {
	return &session{program: s.program, copies: s.copies, busy: s.busy, dueAt: s.dueAt, ctx: s.ctx, end: s.end, tryAgain: s.tryAgain}
}

// work has the runner fill outputs, given the puzzle that it stands in for. An error ends the session.
func (s *session) work(ctx context.Context, right puzzle.Puzzle, job puzzle.Job, first uint64, outputs []byte) error {
	err := s.ask(ctx, job, first, outputs)
	if err == nil {
		err = checkZeros(ctx, right, job, first, outputs)
	}
	if err != nil {
		s.end(err)
	}
	return err
}

// units is a [trust.Ask] that marks its copy as busy, so that no request of the work is timed while it waits for that.
func (s *session) units(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) (time.Duration, error) {
	if err := s.takeCopy(ctx); err != nil {
		return 0, err
	}
	var took time.Duration
	var err error
	units, answers, done := slices.Clone(units), make([]puzzle.Output, len(outputs)), make(chan struct{})
	go func() {
		// The copy is busy until it has answered, even if the caller has gone.
		took, err = s.program.Units(s.ctx, units, answers)
		<-s.busy
		close(done)
	}()
	if !awaitEvent(ctx, done) {
		return 0, ctx.Err()
	}
	copy(outputs, answers)
	return took, err
}

// busyFor returns how long the work's requests should still take.
func (s *session) busyFor() time.Duration {
	if dueAt := s.dueAt.Load(); dueAt != nil && len(s.busy) > 0 {
		return time.Until(*dueAt)
	}
	return 0
}

// takeCopy waits for a free copy, and marks it as busy.
func (s *session) takeCopy(ctx context.Context) error {
	select {
	case s.busy <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

func (s *session) ask(ctx context.Context, job puzzle.Job, first uint64, outputs []byte) error {
	units := uint64(len(outputs)) / puzzle.OutputSize
	patience, pausePatience := patienceFor(s.timings.timeFor(units)), patienceFor(s.timings.pauseFor(units))
	ctx, cancel := context.WithTimeoutCause(ctx, patience, fmt.Errorf("it took over %v", patience.Round(time.Millisecond)))
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	hung := time.AfterFunc(pausePatience, func() { giveUp(fmt.Errorf("it took over %v to write anything", pausePatience.Round(time.Millisecond))) })
	defer hung.Stop()
	answer, start := timing{units: units}, time.Now()
	heard := func() {
		hung.Reset(pausePatience)
		answer.extendTo(time.Since(start))
	}
	err := s.program.WorkAloud(ctx, job, first, outputs, heard)
	if err == nil && len(outputs) > 0 {
		answer.extendTo(time.Since(start))
		s.timings.add(answer, s.copies)
	}
	return err
}

// patienceFor is given 0 before any answer. That request too needs some time beyond the longest latency.
func patienceFor(expected time.Duration) time.Duration {
	return runnerLatency + runnerSlowdown*min(cmp.Or(expected, time.Second), longestRequest)
}

// checkZeros runs the first and the last unit again that an answer says have failed. A host may
// leave such units out of its claim, and then no sample would show that the runner made them up.
func checkZeros(ctx context.Context, right puzzle.Puzzle, job puzzle.Job, first uint64, outputs []byte) error {
	var ends []puzzle.Unit
	for at := 0; at < len(outputs); at += puzzle.OutputSize {
		if puzzle.Failed(outputs[at:]) {
			ends = append(ends[:min(len(ends), 1)], puzzle.Unit{Job: job, Index: first + uint64(at/puzzle.OutputSize)})
		}
	}
	again := make([]puzzle.Output, len(ends))
	if err := puzzle.Compute(ctx, right, ends, again); err != nil {
		return err
	}
	for i, unit := range ends {
		if !puzzle.Failed(again[i][:]) {
			return fmt.Errorf("%w: zeros for unit %d, and the puzzle gives %x", runner.ErrWrong, unit.Index, again[i])
		}
	}
	return nil
}
