package ledger

import (
	"math"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// An epoch's windows count the time in which keepers served hosts. Its clock is Epoch.ServedUntil, which
// only heartbeats move. Stamps give dates and pace. journal/service-clock.md has the reasons.

// clock holds the open epoch's times that are not published.
type clock struct {
	// startedAt is where the clock stood when the epoch began.
	startedAt int64
	// windowAt is when the phase's window opened.
	windowAt int64
	// due says how far the clock must come for each milestone. An item is 0 until its window opens.
	due [milestones]int64
	// graceMs is what each milestone has been put off by for hosts to come back.
	graceMs [milestones]int64
	// restarts counts the times that an outage has made the work start again.
	restarts int
	// spoiltMs is how much of the work lastOutage has spoilt, with those that it closely followed.
	spoiltMs   int64
	lastOutage span
	// told lists the keepers that say they told their hosts the challenge in time, and hadAt when each had it. Both are replaced, never changed.
	told  []uint64
	hadAt map[uint64]int64
	// notedAt has the latest seal_at for which each keeper has logged notes. It is replaced, never changed.
	notedAt map[uint64]int64
	// Each is set once its milestone has been dealt with.
	pastMidpoint, pastSecondDeadline bool
	// announced is Counts.Called when hosts were last woken for it, at announcedAt.
	announced   uint32
	announcedAt int64
}

// milestone is a time at which hosts can no longer do something.
type milestone int

const (
	theSeal milestone = iota
	theMidpoint
	theDeadline
	// Unopened claims are abandoned at theSecondDeadline too.
	theSecondDeadline
	milestones
)

const (
	ticksAPhase = 40
	minTickMs   = 50
	maxTickMs   = 1000
	// After an outage hosts get as long again to come back. All such time before one milestone is at most this, so every window ends.
	longestGraceMs = 30_000
	// A keeper notices within this long that its log has stopped, so an outage that seems to begin by then may have hidden the challenge.
	hearingTicks = 5
	// Outages start an epoch's work again at most this often.
	mostRestarts = 3
	// Hosts need no more than the work phase's last quarter to come back and claim, if that is at least this long.
	shortestReturnMs = 10_000
	// A host whose closing post has waited out an outage may raise it only if the seal moves by over three eighths of the work phase.
	raiseAgainPercent = 40
	// Outages count as one if the service between them is shorter than this and than the first, as hosts may not have posted in it.
	shortestServiceMs = 5000
)

// TickMs returns the smallest time that matters beside an epoch's windows.
func TickMs(p *pb.Params) int64 {
	shortest := min(p.GetWorkMs(), p.GetValidationMs(), p.GetEscalationMs())
	return min(max(shortest/ticksAPhase, minTickMs), maxTickMs)
}

// publishedTime returns the field of the summary that shows a milestone.
func (s *state) publishedTime(m milestone) *int64 {
	e := s.summary
	return [milestones]*int64{&e.SealAt, &e.Midpoint, &e.Deadline, &e.SecondDeadline}[m]
}

// setDue moves a milestone that the clock has not reached. Openings and votes are judged by their stamps,
// so the published time of theirs is never behind the log. The seal's stays, since it tells pace.
func (l *Ledger) setDue(m milestone, due int64) {
	l.clock.due[m], *l.publishedTime(m) = due, due
	if m != theSeal {
		*l.publishedTime(m) = max(due, l.now)
	}
}

// firstAfter returns the first milestone that is due after a time, if there is one.
func (c *clock) firstAfter(stamp int64) (_ milestone, found bool) {
	i := slices.IndexFunc(c.due[:], func(due int64) bool { return due > stamp })
	return milestone(i), i >= 0
}

// NextDue returns the first time after a stamp at which a window is due to close, or else the last before it, or else 0.
func (v *View) NextDue(stamp int64) int64 {
	if m, found := v.clock.firstAfter(stamp); found {
		return v.clock.due[m]
	}
	return slices.Max(v.clock.due[:])
}

// putOff adds some time to every milestone that the clock has not reached.
func (l *Ledger) putOff(ms int64) {
	for m := range milestones {
		if l.clock.due[m] > l.summary.GetServedUntil() {
			l.setDue(m, l.clock.due[m]+ms)
		}
	}
}

// serve moves the clock to the end of a run of served time. Between two windows it waits.
func (l *Ledger) serve(run span) {
	e := l.summary
	next, found := l.clock.firstAfter(e.GetServedUntil())
	switch outage := (span{e.GetServedUntil(), run.since}); {
	case !found:
		return
	case l.spoilsWork(outage):
		// The clock stays before the outage, so that the new window leaves hosts time to come back.
		l.clock.restarts++
		l.restartWork()
		return
	case outage.since < outage.until:
		l.clock.spoiltMs, l.clock.lastOutage = l.spoiltMs(outage), outage
		l.makeUpFor(outage, next) // guard: make-up-outage
	}
	e.ServedUntil = run.until
	if l.phase() == pb.Phase_PHASE_WORK && run.until >= l.clock.due[theSeal] {
		l.seal()
	}
}

// mostAddedMs bounds what an outage adds. Work needs no keeper, so hosts that have the challenge need only time to come back and claim.
// Any more would pay a machine's second key.
func (s *state) mostAddedMs(outage span, next milestone) int64 {
	if !s.hasRules6() || next != theSeal || outage.since <= s.clock.windowAt {
		return math.MaxInt64
	}
	workMs := s.params().GetWorkMs()
	latestSealAt := outage.until + max(workMs/4, shortestReturnMs)
	if usualSealAt := s.summary.GetWorkAt() + workMs; outage.until > usualSealAt {
		latestSealAt = max(latestSealAt, usualSealAt+workMs*raiseAgainPercent/100)
	}
	return max(latestSealAt-s.clock.due[theSeal], 0)
}

// makeUpFor gives hosts back the time of an outage, and leaves them time to return before the next milestone.
func (l *Ledger) makeUpFor(outage span, next milestone) {
	c := &l.clock
	lostMs := max(outage.until-max(outage.since, c.windowAt), 0)
	backAt := outage.until + min(outage.until-outage.since, longestGraceMs)
	graceMs := min(max(backAt-c.due[next]-lostMs, 0), longestGraceMs-c.graceMs[next]) // guard: bounded-grace
	addedMs := min(lostMs+graceMs, l.mostAddedMs(outage, next))
	if addedMs == 0 {
		return
	}
	c.graceMs[next] += max(addedMs-lostMs, 0)
	l.summary.OutageMs += addedMs
	l.putOff(addedMs)
	l.revise()
}

// spoiltMs returns how much of the time since the challenge an outage took, with those that count as one with it.
func (s *state) spoiltMs(outage span) int64 {
	ms, last := max(outage.until-max(outage.since, s.summary.GetWorkAt()), 0), s.clock.lastOutage
	lastMs := last.until - last.since
	if s.hasRules7() {
		lastMs = max(lastMs, s.clock.spoiltMs) // keepers that return may add an outage of a few ms, which must not end the row
	}
	if s.hasRules6() && last.until > s.summary.GetWorkAt() && outage.since-last.until < min(lastMs, shortestServiceMs) {
		ms += s.clock.spoiltMs
	}
	return ms
}

// spoilsWork reports whether the work should start again after an outage. Pace counts all the time since the challenge, so only
// a new one is fair to hosts that the outage kept it from. And overtime must stay bounded, since it pays a machine's second key.
// The outage is longer than the work that it spoils, so it adds at most twice its length.
func (s *state) spoilsWork(outage span) bool {
	workAt, tickMs := s.summary.GetWorkAt(), TickMs(s.params())
	beforeMs := max(outage.since-workAt, 0)
	lostMs := s.spoiltMs(outage)
	hidChallenge := beforeMs <= hearingTicks*tickMs && len(s.clock.told) < s.majority()
	return s.phase() == pb.Phase_PHASE_WORK && s.clock.restarts < mostRestarts &&
		lostMs > max(beforeMs, tickMs) && (hidChallenge || lostMs > s.params().GetWorkMs())
}

// NextTick returns the record time at which the log needs an entry of any kind, if it needs one.
func (v *View) NextTick() (stamp int64, wanted bool) {
	stamp, wanted = v.nextTickOfEpoch()
	for _, at := range v.bank.NextTicks() {
		if at != 0 && (!wanted || at < stamp) {
			stamp, wanted = at, true
		}
	}
	return stamp, wanted
}

func (v *View) nextTickOfEpoch() (stamp int64, wanted bool) {
	if v.upgrading {
		return v.now, v.stopped == nil // the tick stops the epoch
	}
	if protocol.MayBeginAnyMoment(v.summary) {
		return v.summary.GetDrawAt(), !v.drawIsDue()
	}
	if v.phase() == pb.Phase_PHASE_WAITING {
		return v.summary.GetDueAt(), !v.held()
	}
	for m := theMidpoint; m < milestones; m++ {
		if v.clock.due[m] <= v.summary.GetServedUntil() && *v.publishedTime(m) >= v.now {
			return v.now + 1, true // the clock has reached it, and the next stamp passes it
		}
	}
	return v.nextAnnouncement()
}

// advance moves record time to stamp, and passes the milestones that the clock has reached before it.
func (l *Ledger) advance(stamp int64) {
	before := l.now
	l.now = stamp
	l.putOff(0)
	switch l.phase() {
	case pb.Phase_PHASE_WAITING:
		l.beginIfDue()
		// The record may have been down since the epoch fell due, and hosts then need time to come back.
		if l.phase() != pb.Phase_PHASE_WAITING && before > 0 {
			l.startClock(max(before, l.summary.GetDueAt()))
		}
	case pb.Phase_PHASE_CHALLENGE:
		if before == 0 {
			l.startClock(stamp) // a genesis has no time
		}
	case pb.Phase_PHASE_VALIDATION:
		l.advanceValidation()
	case pb.Phase_PHASE_ESCALATION:
		l.advanceEscalation()
	}
}

func (l *Ledger) startClock(stamp int64) { l.clock.startedAt, l.summary.ServedUntil = stamp, stamp }

func (l *Ledger) advanceValidation() {
	switch {
	case l.now > l.summary.GetDeadline():
		l.clock.windowAt = l.now
		l.setDue(theSecondDeadline, l.now+l.windows.escalationMs/2)
		l.enter(pb.Phase_PHASE_ESCALATION)
	case l.now > l.summary.GetMidpoint() && !l.clock.pastMidpoint:
	default:
		return
	}
	l.clock.pastMidpoint = true
	l.courtView().PassMilestone()
}

func (l *Ledger) advanceEscalation() {
	if !l.clock.pastSecondDeadline && l.now > l.summary.GetSecondDeadline() {
		l.clock.pastSecondDeadline = true
		l.courtView().PassMilestone()
	}
}
