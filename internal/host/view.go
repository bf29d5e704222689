package host

import (
	"cmp"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// Bounds on one wait for news, in milliseconds.
	shortestWaitMs = 2_000
	longestWaitMs  = 25_000
	// answerLife is how long an answer outranks those with an older revision, from the first of them on: they may come from a keeper that lags.
	// After that it is taken to have been false, or lost in a restore. Only the host's own clock measures this.
	answerLife = 30 * time.Second
)

// view is what a host last learnt from the record and its owner. It is immutable.
type view struct {
	// epoch is as the host's class has it, unless lacksClass says that there is no such class.
	epoch      *pb.Epoch
	class      string
	lacksClass bool
	// moving is set while the key is to say goodbye, so as to join another class.
	moving   bool
	standing *pb.Standing
	clock    clock
	// revision is the last that two keepers have given. An epoch from one's word has none of its own.
	revision uint64
	// madeAfter is the earliest moment at which a keeper can have given the standing, and lookAt when to read it again.
	madeAfter, lookAt time.Time
	// clockJumped is set if the answer's time was far from what the host expected.
	clockJumped bool
	// disputed is set if an answer with an older revision has come since, the first at disputedAt.
	disputed   bool
	disputedAt time.Time
	// recalled is set if the rest is from the host's folder, or is one keeper's word. No post rests on it.
	recalled bool
	// leaving is set while the owner wants the key to stay out, and stopping while it is about to stop the process.
	leaving, stopping bool
	// replaced is set while another key signs for the host. The view then has nothing of the record.
	replaced bool
	// rulesDiffer is set while the network follows other rules than this program. The rest is then stale.
	rulesDiffer bool
	// superseded is closed once there is a newer view.
	superseded chan struct{}
}

// next returns the view that follows from an answer, or nil if that changes nothing.
func (v *view) next(r *pb.WatchResponse, madeAfter time.Time, wantedClass *string) *view {
	stale := v.outranks(r, madeAfter)
	if stale && v.disputed || v.replaced && r.GetStanding() == nil {
		return nil
	}
	next := v.successor()
	next.disputed, next.disputedAt = stale, madeAfter
	if stale {
		return next
	}
	next.revision = cmp.Or(r.GetEpoch().GetRevision(), v.revision)
	if !v.isAheadOf(r.GetEpoch()) {
		next.epoch = r.GetEpoch()
	}
	next.rulesDiffer, next.replaced, next.recalled = false, false, next.epoch.GetRevision() == 0
	switch {
	case r.GetStanding() != nil:
		next.standing, next.madeAfter = r.GetStanding(), madeAfter
	case !protocol.SameAttempt(v.epoch, next.epoch):
		next.standing = &pb.Standing{Account: v.standing.GetAccount(), OwnerChanging: v.standing.GetOwnerChanging(), Ban: v.standing.GetBan()}
	}
	next.enterClass(wantedClass)
	next.clock = v.clock.set(r.GetNow(), madeAfter)
	moved := next.clock.now() - v.clock.now()
	next.clockJumped = v.epoch != nil && !v.clockJumped && max(moved, -moved) > shortestWaitMs
	return next
}

// isAheadOf reports whether the host has verified the challenge that a confirmed epoch still awaits.
func (v *view) isAheadOf(e *pb.Epoch) bool {
	return v.recalled && v.epoch.GetRevision() == 0 && protocol.SameAttempt(v.epoch, e) && len(e.GetChallenge()) == 0
}

// outranks reports whether an answer is older than the view, and so is not to be acted on.
func (v *view) outranks(r *pb.WatchResponse, madeAfter time.Time) bool {
	yields := v.recalled || v.disputed && madeAfter.Sub(v.disputedAt) >= answerLife
	// One keeper's word of a new challenge comes with no revision.
	begins := r.GetEpoch().GetRevision() == 0
	return !yields && !begins && r.GetEpoch().GetRevision() < v.epoch.GetRevision()
}

// successor returns a copy that may be changed until it is published.
func (v *view) successor() *view {
	next := *v
	next.superseded = make(chan struct{})
	return &next
}

// clock tells record time from one reading and the machine's monotonic clock.
// The machine's date plays no part.
type clock struct {
	recordMs int64
	readAt   time.Time
}

func (c clock) now() int64 { return c.recordMs + time.Since(c.readAt).Milliseconds() }

// set takes in a reading that was made after the given moment. It may have been delayed for all the time since,
// as by a pause of this process, so the clock goes back no further than it must: one that runs behind makes the last raises late.
func (c clock) set(recordMs int64, madeAfter time.Time) clock {
	if !c.readAt.IsZero() {
		recordMs = min(max(c.now(), recordMs), recordMs+max(time.Since(madeAfter).Milliseconds(), 0))
	}
	return clock{recordMs: recordMs, readAt: time.Now()}
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }
