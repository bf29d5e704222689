package host

import (
	"context"
	"errors"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/trust"
)

const adviceTwoEngines = "The bond is safe, but checks take several times as long. Tell the market's operator."

// AwaitPrepared returns once a running host has heard of an epoch and done all that it does ahead of a challenge, or ctx has ended.
func (h *Host) AwaitPrepared(ctx context.Context) {
	for v := h.view.Load(); v.epoch == nil; v = h.view.Load() {
		if !awaitEvent(ctx, v.superseded) {
			return
		}
	}
	h.mu.Lock()
	t, l := h.term.Load(), h.launch
	h.mu.Unlock()
	if t.engineTried != nil {
		awaitEvent(ctx, t.engineTried)
	}
	if l != nil {
		awaitEvent(ctx, l.tried)
	}
}

// tryEngine runs the trial of the module's fastest engine. A term begins while its epoch still waits,
// so the trial is over by the seal, and takes a core from the work only if the host starts late.
func (t *term) tryEngine() {
	defer close(t.engineTried)
	p, err := t.host.loadPuzzle(t.ctx, t.params())
	if err == nil {
		go t.rememberMisses(p.(trust.Module))
		err = trust.Try(t.ctx, p)
	}
	if err != nil && t.ctx.Err() == nil {
		t.log.Warn("the fastest engine is not trusted alone", "why", err, "advice", adviceTwoEngines)
	}
}

// rememberMisses keeps what the host learns of its engines over a restart. It may hang with the disk.
func (t *term) rememberMisses(m trust.Module) {
	if t.host.misses.Dir == nil {
		return
	}
	if err := trust.Remember(t.ctx, m, &t.host.runner.Runner, &t.host.misses); err != nil {
		t.log.Warn("cannot keep the units that an engine got wrong", "why", err, "advice", adviceDisk)
	}
}

// voteWith has the host's votes on a module come from a session, if its runner passes the trial.
func (h *Host) voteWith(s *session, p puzzle.Puzzle) {
	m, isModule := p.(trust.Module)
	if !isModule || h.runner.Runs(p) {
		return
	}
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
