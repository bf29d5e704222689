package host

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// term is a host's part in one attempt at one epoch. When an outage restarts
// the work phase, a new term begins.
type term struct {
	host     *Host
	log      *slog.Logger
	epoch    *pb.Epoch // as first seen: only its number, challenge and params hold for the term
	plan     Plan
	counters *Counters
	puzzle   puzzle.Puzzle

	ctx context.Context
	end context.CancelFunc
	// endWork stops what only the work phase can use.
	endWork context.CancelFunc
	// claimed is closed when this term and all before it are done with the disk.
	claimed chan struct{}

	validator atomic.Pointer[validator]

	// What Status shows of the claim.
	units, score atomic.Uint64
	opened       atomic.Bool
}

// newTerm ends the previous term, if any, and starts on the claim.
func newTerm(h *Host, v *view, previous *term) *term {
	t := &term{host: h, log: h.log, epoch: v.epoch, counters: &h.counters, claimed: make(chan struct{})}
	t.ctx, t.end = context.WithCancel(h.life)
	var working context.Context
	working, t.endWork = context.WithCancel(t.ctx)
	if len(v.epoch.GetChallenge()) > 0 {
		t.log = h.log.With("epoch", v.epoch.GetNumber())
		t.plan = h.config.Plan(v.epoch.GetNumber())
		if t.plan.Counters != nil {
			t.counters = t.plan.Counters
		}
		t.puzzle, _ = puzzle.New(t.params().GetPuzzle(), t.params().GetCost()) // checkEpoch has passed them
	}
	var earlier chan struct{}
	if previous != nil {
		previous.end()
		earlier = previous.claimed
	}
	h.running.Go(func() {
		defer close(t.claimed)
		if earlier != nil {
			<-earlier
		}
		if t.plan.Target > 0 {
			newClaimant(t).run(working)
		}
	})
	return t
}

func (t *term) params() *pb.Params { return t.epoch.GetParams() }

func (t *term) covers(e *pb.Epoch) bool {
	return e.GetNumber() == t.epoch.GetNumber() && bytes.Equal(e.GetChallenge(), t.epoch.GetChallenge())
}

// view returns the newest view, or nil once the term is over.
func (t *term) view() *view {
	if v := t.host.view.Load(); t.ctx.Err() == nil && t.covers(v.epoch) {
		return v
	}
	return nil
}

// follow ends the work at the seal and starts the validator. It starts that
// afresh if the seal or the seat turns out to have drifted.
func (t *term) follow(v *view) {
	if v.epoch.GetPhase() > pb.Phase_PHASE_WORK {
		t.endWork()
	}
	if v.epoch.GetPhase() == pb.Phase_PHASE_SETTLED {
		t.end()
	}
	old := t.validator.Load()
	if t.ctx.Err() != nil || v.epoch.GetSeal() == nil || t.plan.SkipDuties || old.suits(v) {
		return
	}
	next := newValidator(t, v, old)
	t.validator.Store(next)
	t.host.running.Go(next.run)
}
