package rules2

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// clock holds the open epoch's timers that are not published.
type clock struct {
	// lostMs is how much of the work or validation phase fell in outages.
	lostMs int64
	// sealAt and abandonAt are put off by outages.
	sealAt, abandonAt int64
	// Each is set once its moment has been dealt with.
	pastMidpoint, pastSecondDeadline, pastAbandon bool
	// escalated holds claims whose re-run is not yet due, soonest first.
	escalated []*claim
	// announced is Counts.Called when hosts were last woken for it, at announcedAt.
	announced   uint32
	announcedAt int64
}

// The fractions of a phase that the rules use.
const (
	ticksAPhase = 40
	minTickMs   = 50
	maxTickMs   = 1000
	// A gap in the log longer than this many ticks is an outage.
	outageTicks = 5
	// After an outage hosts get as long again to come back, up to this.
	longestGraceMs = 30_000
	// A work phase starts again after losing this part of its time, and gets as much after any outage.
	workLossDivisor = 4
	// Duties are excused once the validation window has lost this part of its time.
	excuseDivisor = 50
	// A second committee has this part of the validation window to itself before keepers start re-running.
	headStartDivisor = 4
	// Hosts are woken for newly called claims at most this often in a validation window.
	announceDivisor = 16
)

// tickMs returns how often the log must show that the record is up.
func tickMs(p *pb.Params) int64 {
	shortest := min(p.GetWorkMs(), p.GetValidationMs(), p.GetEscalationMs())
	return min(max(shortest/ticksAPhase, minTickMs), maxTickMs)
}

// advance moves record time to stamp, and does all that falls due by then.
func (l *Ledger) advance(stamp int64) {
	e := l.epoch
	if from, needed := l.neededSince(); needed && stamp-from > outageTicks*tickMs(e.params()) {
		l.noteOutage(from, stamp)
	}
	l.now = stamp
	switch e.Phase() {
	case pb.Phase_PHASE_WAITING:
		l.beginIfDue()
	case pb.Phase_PHASE_WORK:
		if e.clock.lostMs > e.params().GetWorkMs()/workLossDivisor {
			l.restartWork()
		} else if l.now >= e.clock.sealAt {
			l.seal()
		}
	case pb.Phase_PHASE_VALIDATION:
		l.advanceValidation()
	case pb.Phase_PHASE_ESCALATION:
		l.advanceEscalation()
	}
	for len(e.clock.escalated) > 0 && e.clock.escalated[0].rerunAt <= l.now {
		c := e.clock.escalated[0]
		e.clock.escalated = e.clock.escalated[1:]
		l.review(c)
	}
}

// neededSince returns the time from which a lack of entries shows that the record was down.
func (l *Ledger) neededSince() (stamp int64, needed bool) {
	if l.epoch.Phase() == pb.Phase_PHASE_WAITING {
		return l.epoch.summary.GetDueAt(), !l.held()
	}
	return l.now, l.now > 0
}

// noteOutage sees to it that a time with no record costs no host anything.
func (l *Ledger) noteOutage(from, to int64) {
	e := l.epoch
	if l.rules >= protocol.Version2 {
		e.graceUntil = max(e.graceUntil, to+min(to-from, longestGraceMs))
	}
	switch e.Phase() {
	case pb.Phase_PHASE_WORK:
		e.clock.lostMs += to - from
		e.clock.sealAt = max(e.clock.sealAt, to+e.params().GetWorkMs()/workLossDivisor)
		l.publishSealTime()
	case pb.Phase_PHASE_VALIDATION:
		e.clock.lostMs += min(to, e.summary.GetDeadline()) - from
		e.summary.DutiesExcused = e.summary.GetDutiesExcused() || e.clock.lostMs > e.windows.validationMs/excuseDivisor
	case pb.Phase_PHASE_ESCALATION:
		e.clock.abandonAt += to - from
	}
}

// publishSealTime tells hosts that the seal has moved, so that all of them work as long. Rules 1 did not.
func (l *Ledger) publishSealTime() {
	if e := l.epoch; l.rules >= protocol.Version2 && e.summary.GetSealAt() != e.clock.sealAt {
		e.summary.SealAt = e.clock.sealAt
		l.revise()
	}
}

func (l *Ledger) advanceValidation() {
	e := l.epoch
	switch {
	case l.now > e.summary.GetDeadline():
		// The escalation window runs from this entry, so an outage does not shorten it.
		e.clock.abandonAt = l.now + e.windows.escalationMs/2
		e.summary.SecondDeadline = e.clock.abandonAt
		l.enter(pb.Phase_PHASE_ESCALATION)
	case l.now > e.summary.GetMidpoint() && !e.clock.pastMidpoint:
	default:
		return
	}
	e.clock.pastMidpoint = true
	e.skipSecond = e.tooManyUndone()
	l.reviewAll()
}

func (l *Ledger) advanceEscalation() {
	c := &l.epoch.clock
	second, abandon := l.now > l.epoch.summary.GetSecondDeadline(), l.now >= max(c.abandonAt, l.epoch.graceUntil)
	if second != c.pastSecondDeadline || abandon && !c.pastAbandon {
		c.pastSecondDeadline, c.pastAbandon = second, abandon || c.pastAbandon
		l.reviewAll()
	}
}

// announceCalls wakes hosts for newly called claims. It does so seldom, since
// every host wakes, and late openings could otherwise be timed to cause that.
func (l *Ledger) announceCalls() {
	e := l.epoch
	if e.counts().GetCalled() > e.clock.announced && l.now-e.clock.announcedAt >= e.windows.validationMs/announceDivisor {
		e.clock.announced, e.clock.announcedAt = e.counts().GetCalled(), l.now
		l.revise()
	}
}
