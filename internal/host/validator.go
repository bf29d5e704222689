package host

import (
	"bytes"
	"context"
	"sync"
	"time"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// validator does the duties of one seat under one seal.
//
// A duty moves from its lane, through a fetch, to the queue, through a check,
// to its round's ballot box. Each move happens under mu and ends in dispatch,
// which starts whatever goroutines there is now work for.
type validator struct {
	*term
	ctx     context.Context
	stop    context.CancelFunc
	seal    *pb.Seal
	seat    *pb.Seat
	checker *checker
	// first is set if no earlier validator or process can have voted for this key.
	first bool

	mu       sync.Mutex
	lanes    [laneCount]lane
	queue    queue
	boxes    [2]ballotBox
	checking int // goroutines that take tasks from the queue
	// duties and voted count first-round claims.
	duties, voted int
	behind        bool
	// closed is set after the deadline, when only second-round votes count.
	closed bool

	// Only run uses these: the second-round duties not yet called, and the
	// number of called claims that it has acted on.
	uncalled []committee.Duty
	called   uint32
}

// newValidator stops the previous validator, if any, and keeps its checks.
func newValidator(t *term, from *view, previous *validator) *validator {
	v := &validator{
		term: t, seal: from.epoch.GetSeal(), seat: from.standing.GetSeat(),
		first: previous == nil && t.epoch.GetSeal() == nil,
	}
	v.ctx, v.stop = context.WithCancel(t.ctx)
	v.checker = newChecker(t, from.epoch)
	if previous != nil {
		previous.stop()
		if bytes.Equal(previous.seal.GetId(), v.seal.GetId()) {
			v.checker = previous.checker
		}
	}
	v.queue.known, v.queue.salt = v.seal.GetKnownClaims(), uint32(v.seat.GetOffset())
	v.lanes[knownLane].round = protocol.FirstRound
	v.lanes[newcomerLane].round = protocol.FirstRound
	v.lanes[secondLane].round = protocol.SecondRound
	v.duties = -1 // until run has drawn them
	return v
}

// suits reports whether v exists and works from the seal and seat of a view.
func (v *validator) suits(to *view) bool {
	seat := to.standing.GetSeat()
	return v != nil && bytes.Equal(v.seal.GetId(), to.epoch.GetSeal().GetId()) &&
		v.seat.GetOffset() == seat.GetOffset() && v.seat.GetWeight() == seat.GetWeight()
}

// run starts the first round, and then follows the epoch until it ends.
func (v *validator) run() {
	now := v.view()
	if now == nil {
		return
	}
	duties := v.draw(protocol.FirstRound)
	v.change(func() {
		v.duties, v.closed = len(duties), now.epoch.GetPhase() > pb.Phase_PHASE_VALIDATION
		for _, duty := range duties {
			lane := &v.lanes[knownLane]
			if duty.Claim >= v.seal.GetKnownClaims() {
				lane = &v.lanes[newcomerLane]
			}
			lane.pending = append(lane.pending, duty)
		}
	})
	if v.seat.GetWeight() == 0 {
		return
	}
	// A timer's dispatch that saw ctx live must be over before the host stops waiting.
	defer v.change(v.stop)
	ticker := time.NewTicker(v.reviewPeriod())
	defer ticker.Stop()
	for ; now != nil && v.ctx.Err() == nil; now = v.view() {
		if now.epoch.GetPhase() > pb.Phase_PHASE_VALIDATION {
			v.change(v.closeFirstRound)
		}
		if called := now.epoch.GetCounts().GetCalled(); called > v.called {
			v.readProgress(called)
		}
		select {
		case <-ticker.C:
			v.review(now)
		case <-now.superseded:
		case <-v.ctx.Done():
		}
	}
}

func (v *validator) draw(round uint32) []committee.Duty {
	draw := protocol.NewDraw(v.seal, v.params(), round)
	if draw == nil {
		return nil
	}
	return draw.Duties(committee.Seat{Offset: v.seat.GetOffset(), Weight: v.seat.GetWeight()})
}

// closeFirstRound gives up the checks whose votes can no longer count.
func (v *validator) closeFirstRound() {
	v.closed = true
	undone := v.queue.remove(func(t task) bool { return t.lane.round == protocol.FirstRound })
	for _, t := range undone {
		t.lane.inHand--
	}
	if len(undone) > 0 {
		v.log.Warn("the deadline passed with checks undone", "checks", len(undone), "advice", adviceLate)
	}
}

// change moves duties under the lock.
func (v *validator) change(move func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	move()
	v.dispatch()
}

// dispatch starts the fetches, checks and ballots that are due.
func (v *validator) dispatch() {
	if v.ctx.Err() != nil {
		return
	}
	idle := true
	for i := range v.lanes {
		l := &v.lanes[i]
		if v.closed && l.round == protocol.FirstRound {
			l.pending = nil
		}
		// Briefs that could not be checked yet can wait, and then come in one answer.
		if l.inHand == 0 && !v.yields(l) {
			v.startFetch(l)
		}
		idle = idle && l.inHand == 0
	}
	if waiting := len(v.queue.tasks); waiting > 0 {
		wanted := v.host.config.Pool.workers(uint64(waiting+v.checking)*puzzle.Samples, v.params().GetCost())
		for range min(wanted-v.checking, waiting) {
			v.checking++
			v.host.running.Go(v.checkAll)
		}
	}
	for i := range v.boxes {
		v.startBallot(uint32(i+1), idle)
	}
}

// yields reports whether a lane waits for the known hosts' lane. In a flood
// keepers hold newcomers back, so asking for their briefs early is of no use.
func (v *validator) yields(l *lane) bool {
	knownLeft := v.lanes[knownLane].left() + v.boxes[0].sending + len(v.boxes[0].votes)
	if l != &v.lanes[newcomerLane] || !protocol.Flooded(v.seal) || knownLeft == 0 {
		return false
	}
	now := v.host.view.Load()
	return now.clock.now() < now.epoch.GetSeedAt()+protocol.HeadStartMs(v.params())
}

// checkAll checks claims until the queue is empty.
func (v *validator) checkAll() {
	core := v.host.config.Pool.lease()
	defer core.release()
	for {
		// The core comes first, so that the task is the most urgent one by then.
		err := core.hold(v.ctx)
		v.mu.Lock()
		if err != nil || len(v.queue.tasks) == 0 {
			v.checking--
			v.mu.Unlock()
			return
		}
		t := v.queue.pop()
		v.mu.Unlock()

		start := time.Now()
		found, err := v.checker.decide(v.ctx, core, t.brief)
		took := time.Since(start)
		v.change(func() {
			t.lane.inHand--
			t.lane.checks++
			t.lane.spent += took
			if err == nil {
				v.cast(vote{duty: t.duty, lane: t.lane, finding: found, retried: t.lane.refetched[t.duty.Claim] > 0})
			} else {
				v.checkFailed(t, err)
			}
		})
	}
}
