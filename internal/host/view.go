package host

import (
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// Bounds on one long poll, in milliseconds.
	shortestPollMs = 2_000
	longestPollMs  = 25_000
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
	moving     bool
	standing   *pb.Standing
	generation uint64
	clock      clock
	// madeAfter is the earliest moment at which a keeper can have made the answer.
	madeAfter time.Time
	// clockJumped is set if the answer's time was far from what the host expected.
	clockJumped bool
	// disputed is set if an answer with an older revision has come since, the first at disputedAt.
	disputed   bool
	disputedAt time.Time
	// misled is set if the rest may be false. The next answer then stands, whatever its revision.
	misled bool
	// recalled is set if the rest is from the host's folder. It too yields to any answer, and no post rests on it.
	recalled bool
	// leaving is set while the owner wants the key to stay out.
	leaving bool
	// rulesDiffer is set while the network follows other rules than this program. The rest is then stale.
	rulesDiffer bool
	// superseded is closed once there is a newer view.
	superseded chan struct{}
}

// next returns the view that follows from an answer, or nil if that changes nothing.
func (v *view) next(r *pb.WatchResponse, madeAfter time.Time, wantedClass *string) *view {
	stale := v.outranks(r, madeAfter)
	if stale && v.disputed {
		return nil
	}
	next := v.successor()
	next.disputed, next.disputedAt = stale, madeAfter
	if stale {
		return next
	}
	next.epoch, next.standing, next.rulesDiffer, next.misled = r.GetEpoch(), r.GetStanding(), false, false
	next.recalled = false
	next.enterClass(wantedClass)
	next.generation = max(v.generation, r.GetRoster().GetGeneration())
	next.clock, next.madeAfter = v.clock.set(r.GetNow(), madeAfter), madeAfter
	moved := next.clock.now() - v.clock.now()
	next.clockJumped = v.epoch != nil && !v.clockJumped && max(moved, -moved) > shortestPollMs
	return next
}

// outranks reports whether an answer is older than the view, and so is not to be acted on.
func (v *view) outranks(r *pb.WatchResponse, madeAfter time.Time) bool {
	yields := v.misled || v.recalled || v.disputed && madeAfter.Sub(v.disputedAt) >= answerLife
	return !yields && r.GetEpoch().GetRevision() < v.epoch.GetRevision()
}

// successor returns a copy that may be changed until it is published.
func (v *view) successor() *view {
	next := *v
	next.superseded = make(chan struct{})
	return &next
}

// pollMs returns how long a keeper may hold the next Watch. A paused keeper is
// noticed only once that has passed, so a poll ends soon after each published time.
func (v *view) pollMs() int64 {
	// No post rests on one surprising reading for longer than it takes to ask again.
	if v.rulesDiffer || v.misled || v.recalled || v.clockJumped && !v.disputed {
		return 0
	}
	e, now := v.epoch, v.clock.now()
	wait := int64(longestPollMs)
	// No news ends a poll for what follows a false revision.
	if v.disputed {
		wait = shortestPollMs
	}
	// A challenge may come at any time, except in the window and before an epoch that is no surprise is due.
	inWindow := e.GetPhase() == pb.Phase_PHASE_VALIDATION && now <= e.GetDeadline()
	if !inWindow && now >= protocol.NotBefore(e) {
		wait = min(wait, max(e.GetParams().GetWorkMs()/4, shortestPollMs))
	}
	awaited := []int64{protocol.NotBefore(e), e.GetSealAt()}
	// Once the seed has come, short polls for it would only add to the busiest seconds.
	if e.GetSeal() != nil {
		awaited = []int64{e.GetMidpoint(), e.GetDeadline()}
	}
	for _, at := range awaited {
		if at > now-shortestPollMs {
			wait = min(wait, max(at-now, 0)+shortestPollMs/2)
		}
	}
	return wait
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
