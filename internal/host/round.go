package host

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// maxRequests is how many of a round's requests are under way at once. A heavy
// host's next one is then ready whenever the keepers are, and holds no more of their memory.
const maxRequests = 16

// round is a validator's duties in one round of voting.
//
// A duty waits in pending for its brief, then in the queue for a worker, and
// then in the box for a ballot. Each move happens under mu and ends in dispatch,
// which starts whatever goroutines there is now work for. So a round with nothing to do has none.
type round struct {
	*validator
	number   uint32
	began    time.Time
	requests *semaphore.Weighted

	// These are set before there is any duty.
	rules   *vote.Round
	key     vote.Key
	puzzle  puzzle.Puzzle
	checker checker
	// stepSamples is how many samples a worker computes at a time.
	stepSamples int

	// lastAsked gave the last answer of briefs. The next is asked of another keeper.
	lastAsked atomic.Uint64
	// damageIsWide is set once both halves of a ballot were refused for their briefs.
	damageIsWide atomic.Bool
	// changed fires after each move.
	changed wake.Signal
	// limited is set once a ballot was refused for votes that are not needed.
	limited atomic.Bool
	// pressed is set once a review has found time short, and timedUsual once a worker has then begun to time a module's samples.
	pressed, timedUsual atomic.Bool

	mu      sync.Mutex
	drawn   bool
	pending []openDuty
	// vacant has the duties whose slots have no sample, by one keeper's list. awaitsVacant is set while a timer runs for them.
	vacant       []openDuty
	awaitsVacant bool
	// recalledFor has the keepers whose briefs have led to a recall of the tasks in hand.
	recalledFor []uint64
	// fetching is set while a goroutine asks for the briefs of the pending duties, and askAtOnce if they are not to wait for it.
	fetching, askAtOnce bool
	sweepsOutOfTurn     int
	queue               queue
	workers             int
	// unchecked counts the duties that have a brief and no vote yet. drained is signalled when there is none.
	unchecked int
	drained   chan struct{}
	box       ballotBox
	// Of all the round's duties, finished need nothing more.
	duties, finished int
	backlog          backlog
	pastDeadline     bool
}

// duty is the slots that the host holds on one claim's committee. It has at least one.
type duty []committee.Place

func (d duty) claim() uint32 { return d[0].Claim }

// checks reports whether one of the slots has one of some samples.
func (d duty) checks(rules *vote.Round, samples vote.Samples) bool {
	return slices.ContainsFunc(d, func(p committee.Place) bool { return !rules.Checks(p.Slot, samples).Empty() })
}

func startRound(v *validator, number uint32) *round {
	r := &round{
		validator: v, number: number, began: time.Now(),
		requests: semaphore.NewWeighted(maxRequests), drained: make(chan struct{}, 1),
	}
	v.host.running.Go(r.run)
	return r
}

// run draws the duties and fetches their briefs.
func (r *round) run() {
	duties := r.draw()
	r.awaitTrial(duties)
	if r.onModule() && len(duties) > 0 && protocol.RulesOf(r.sealed) < protocol.Version7 {
		r.host.running.Go(r.confirmFindings)
	}
	r.change(func() { r.drawn, r.duties, r.pending, r.fetching = true, len(duties), duties, true })
	r.fetchPending()
}

func (r *round) draw() []openDuty {
	r.rules = r.host.config.Seals.round(r.sealed, r.number)
	if r.rules == nil {
		return nil
	}
	r.key = r.rules.Key(r.host.signer.Public())
	p, err := r.host.loadPuzzle(r.ctx, r.sealed.GetParams())
	if err != nil {
		return nil // the round has ended
	}
	r.checker = r.host.config.wrapChecker(vote.CheckerOf(p, r.host.config.Network, r.sealed).With(&r.host.runner.Runner))
	r.puzzle = p
	r.stepSamples = int(min(batchUnits(puzzle.Effort(p)), maxStepSamples))
	if r.onModule() {
		r.stepSamples = 1
	}
	return listDuties(r.rules, r.sealed, r.seat)
}

func listDuties(rules *vote.Round, sealed *pb.Epoch, seat *pb.Seat) []openDuty {
	places := rules.Places(committee.Seat{Offset: seat.GetOffset(), Weight: seat.GetWeight()}, nil)
	duties := make([]openDuty, 0, min(len(places), int(sealed.GetSeal().GetClaims())))
	for first, end := 0, 1; end <= len(places); end++ {
		if end == len(places) || places[end].Claim != places[first].Claim {
			duties = append(duties, openDuty{duty: places[first:end]})
			first = end
		}
	}
	return duties
}

// change moves duties under the lock.
func (r *round) change(move func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	move()
	r.dispatch()
	r.changed.Fire()
}

// dispatch starts the fetch, the first worker and the ballot that are due.
func (r *round) dispatch() {
	if r.ctx.Err() != nil {
		return
	}
	if r.askAtOnce {
		r.sweepAtOnce()
	}
	r.dispatchVacant()
	if len(r.pending) > 0 && !r.fetching {
		r.fetching = true
		r.host.running.Go(r.fetchAgain)
	}
	if r.queue.len() > 0 && r.workers == 0 {
		r.startWorker(r.host.config.Pool.lease())
	}
	if r.unchecked == 0 {
		select {
		case r.drained <- struct{}{}:
		default:
		}
	}
	r.dispatchBallot()
}

// passDeadline sends the votes in hand, and warns of the checks that are left. A repeat does nothing.
func (r *round) passDeadline() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pastDeadline {
		return
	}
	r.pastDeadline = true
	// These may wait for a slow keeper's receipt, and are paid only if they come before the settlement.
	if len(r.box.tasks) > 0 {
		r.startBallot()
	}
	if undone, _ := r.queue.paid(); undone > 0 {
		r.log.Warn("the deadline passed with checks undone", "checks", undone, "advice", adviceLate)
	}
}
