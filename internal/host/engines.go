package host

import (
	"context"
	"errors"
	"time"

	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/vote"
)

// A validator waits for a trial that is behind its pace by at most one part in trialSlackParts of the time that it has.
const trialSlackParts = 32

const adviceTwoEngines = "The bond is safe, but checks take several times as long. Tell the market's operator."

// AwaitPrepared returns once a running host has heard of an epoch and done all that it does ahead of a challenge, or ctx has ended.
func (h *Host) AwaitPrepared(ctx context.Context) {
	for v := h.view.Load(); v.epoch == nil; v = h.view.Load() {
		if !awaitEvent(ctx, v.superseded) {
			return
		}
	}
	h.mu.Lock()
	t, l := h.epochRun.Load(), h.launch
	h.mu.Unlock()
	if t != nil && t.engineTried != nil {
		awaitEvent(ctx, t.engineTried)
	}
	if l != nil {
		awaitEvent(ctx, l.tried)
	}
}

// tryEngine runs the trial of the module's fastest engine, in the run's spare time. The next run goes on with it.
func (t *epochRun) tryEngine() {
	defer close(t.engineTried)
	p, err := t.host.loadPuzzle(t.ctx, t.params())
	if err == nil {
		left := trust.Left(p)
		go t.rememberMisses(p.(trust.Module))
		err = t.host.config.Pool.try(t.ctx, p)
		if err == nil && left > 0 {
			t.log.Info("the fastest engine has passed its trial")
		}
	}
	if err != nil && t.ctx.Err() == nil {
		t.log.Warn("the fastest engine is not trusted alone", "why", err, "advice", adviceTwoEngines)
	}
}

// awaitTrial holds a round's checks back until the trial is over, if they have more samples than that has units left.
// Either runs in two engines, so the checks then end sooner. But many duties may never be owed, so it waits
// only while the trial's pace would end it in half the time left. The other half then holds more checks than the whole would have.
func (r *round) awaitTrial(duties []openDuty) {
	window, samples := vote.Window, 0
	if r.number == protocol.SecondRound {
		window = vote.SecondWindow
	}
	for _, d := range duties {
		samples += min(len(d.duty)*window, puzzle.Samples)
	}
	began, leftAtFirst, half := time.Now(), trust.Left(r.puzzle), r.timeLeft()/2
	if samples <= leftAtFirst {
		return
	}
	for left := leftAtFirst; left > 0; left = trust.Left(r.puzzle) {
		passed := time.Duration(leftAtFirst - left)
		untilBehind := time.Until(began.Add(half/time.Duration(leftAtFirst)*passed + half/trialSlackParts))
		if untilBehind <= 0 {
			return
		}
		select {
		case <-time.After(untilBehind):
		case <-r.engineTried:
			return
		case <-r.ctx.Done():
			return
		}
	}
}

// rememberMisses keeps what the host learns of its engines over a restart. It may hang with the disk.
func (t *epochRun) rememberMisses(m trust.Module) {
	if t.host.misses.Dir == nil {
		return
	}
	if err := trust.Remember(t.ctx, m, &t.host.runner.Runner, &t.host.misses); err != nil {
		t.log.Warn("cannot keep what is known of the engines", "why", err, "advice", adviceDisk)
	}
}

// voteWith has the host's votes on a module come from a session, if its runner passes the trial.
func (h *Host) voteWith(s *session, p puzzle.Puzzle) {
	m, isModule := p.(trust.Module)
	if !isModule || h.runner.Runs(p) {
		return
	}
	// Neither trial takes paid time. If the first fails, Admit meets the same error or has no need of that engine.
	_ = h.config.Pool.try(s.ctx, p)
	h.config.Pool.spare.awaitEndOfWork(s.ctx)
	err := h.runner.Admit(s.ctx, m, runner.EndOnFailure(s.units, s.end))
	switch {
	case err == nil:
		h.log.Info("votes come from the runner")
	case errors.Is(err, trust.ErrSlower):
		h.log.Info("votes do not use the runner", "why", err)
	case s.ctx.Err() == nil:
		h.log.Warn("votes do not use the runner", "why", err, "advice", adviceWrongRunner)
	}
}
