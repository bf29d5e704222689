package host

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// epochRun is a host's part in one attempt at one epoch. When an outage or an order
// restarts the work phase, a new run begins.
type epochRun struct {
	host       *Host
	log        *slog.Logger
	epoch      *pb.Epoch // as first seen: only its number, challenge and params hold for the run
	class      string
	lacksClass bool
	plan       Plan
	counters   *Counters
	// target is the score that the host wants in the epoch. Unlike the plan, it is known before the challenge.
	target uint64

	ctx context.Context
	end context.CancelFunc
	// working is for what only the work phase can use, and endWork ends it.
	working context.Context
	endWork context.CancelFunc
	// engineTried is closed after the trial of a module's fastest engine. It is nil for a built-in puzzle.
	engineTried chan struct{}

	// These change only under the host's lock.
	validator           *validator
	hasClaimant, learns bool

	// claiming is set once the run has begun to post. It and saidGoodbye change only under the host's lock.
	claiming    atomic.Bool
	saidGoodbye bool

	// What Status shows of the claim. It is given up once it cannot be opened.
	units, score    atomic.Uint64
	opened, givenUp atomic.Bool
}

// newEpochRun ends the previous run, if any.
func newEpochRun(h *Host, v *view, previous *epochRun) *epochRun {
	if previous != nil {
		previous.end()
	}
	t := &epochRun{host: h, log: h.log, epoch: v.epoch, class: v.class, lacksClass: v.lacksClass, counters: &h.counters}
	t.ctx, t.end = context.WithCancel(h.life)
	t.working, t.endWork = context.WithCancel(t.ctx)
	if len(v.epoch.GetChallenge()) > 0 {
		t.log = h.log.With("epoch", v.epoch.GetNumber())
		t.explainClass(v)
		t.plan = h.config.Plan(v.epoch.GetNumber())
	}
	t.target = t.plan.Target
	if len(v.epoch.GetChallenge()) == 0 {
		t.target = h.config.Plan(v.epoch.GetNumber()).Target
	}
	if t.plan.Counters != nil {
		t.counters = t.plan.Counters
	}
	if puzzle.IsModule(t.params().GetPuzzle()) {
		t.engineTried = make(chan struct{})
		h.running.Go(t.tryEngine)
	}
	t.prepareRunner(v)
	return t
}

func (t *epochRun) params() *pb.Params { return t.epoch.GetParams() }

func (t *epochRun) covers(v *view) bool {
	// An order may change the puzzle of an epoch that waits, and one keeper's word of a challenge may have had false settings.
	return v.epoch.GetNumber() == t.epoch.GetNumber() && bytes.Equal(v.epoch.GetChallenge(), t.epoch.GetChallenge()) && t.hasSettingsOf(v.epoch) &&
		v.class == t.class && v.lacksClass == t.lacksClass
}

func (t *epochRun) hasSettingsOf(e *pb.Epoch) bool {
	if len(t.epoch.GetChallenge()) == 0 {
		return e.GetParams().GetPuzzle() == t.params().GetPuzzle() && e.GetParams().GetCost() == t.params().GetCost()
	}
	return t.epoch.GetRevision() != 0 || e.GetRevision() == 0 || protocol.SameWork(t.epoch, e) && t.epoch.GetWideOpenings() == e.GetWideOpenings()
}

// view returns the newest view, or nil once the run is over.
func (t *epochRun) view() *view {
	if v := t.host.view.Load(); t.ctx.Err() == nil && t.covers(v) {
		return v
	}
	return nil
}

// follow starts on the claim, ends the work at the seal and starts the validator. It starts that
// afresh if the seal or the seat turns out to have drifted.
func (t *epochRun) follow(v *view) {
	if v.epoch.GetPhase() > pb.Phase_PHASE_WORK {
		t.endWork()
	}
	if v.epoch.GetPhase() == pb.Phase_PHASE_SETTLED {
		t.end()
	}
	if t.ctx.Err() != nil {
		return
	}
	// A host that makes no claim still opens one that an earlier process made.
	if !t.hasClaimant && (t.plan.Target > 0 || v.standing.GetScore() > 0) {
		t.hasClaimant = true
		t.host.running.Go(func() { t.claim(t.working) })
	}
	t.leaveIfDue(v)
	t.learnIfMisled(v)
	if v.epoch.GetSeal() == nil {
		return
	}
	if !t.validator.suits(v) {
		t.validator = newValidator(t, v, t.validator)
	}
	t.validator.follow(v.epoch)
}
