package rules4

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// clock holds the open epoch's timers that are not published.
type clock struct {
	// lostMs is how much of the work or validation phase fell in outages.
	lostMs int64
	// graceUntil is when hosts have had time to come back from the last outage.
	// The seal, the abandonment of claims and the settlement wait for it.
	graceUntil int64
	abandonAt  int64
	// backlogUntil is how long late openings and keepers' words make abandonment wait. Openings are worth more if the epoch is congested.
	backlogUntil int64
	congested    bool
	// wordUntil is the words' part of that, for which the settlement waits too.
	wordUntil int64
	// Each is set once its moment has been dealt with.
	pastMidpoint, pastSecondDeadline, pastAbandon bool
	// announced is Counts.Called when hosts were last woken for it, at announcedAt.
	announced   uint32
	announcedAt int64
	// firstCallAt is 0 until a claim is called.
	firstCallAt int64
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
	// Under rules 3, duties were excused only once the validation window had lost this part of its time.
	excuseDivisor = 50
)

// tickMs returns how often the log must show that the record is up.
func tickMs(p *pb.Params) int64 {
	shortest := min(p.GetWorkMs(), p.GetValidationMs(), p.GetEscalationMs())
	return min(max(shortest/ticksAPhase, minTickMs), maxTickMs)
}

// advance moves record time to stamp, and does all that falls due by then.
func (l *Ledger) advance(stamp int64) {
	if from, needed := l.neededSince(); needed && stamp-from > outageTicks*tickMs(l.params()) {
		l.noteOutage(from, stamp)
	}
	l.now = stamp
	switch l.Phase() {
	case pb.Phase_PHASE_WAITING:
		l.beginIfDue()
	case pb.Phase_PHASE_WORK:
		if l.clock.lostMs > l.params().GetWorkMs()/workLossDivisor {
			l.restartWork()
		} else if l.now >= l.summary.GetSealAt() {
			l.seal()
		}
	case pb.Phase_PHASE_VALIDATION:
		l.advanceValidation()
	case pb.Phase_PHASE_ESCALATION:
		l.advanceEscalation()
	}
}

// neededSince returns the time from which a lack of entries shows that the record was down.
func (s *Epoch) neededSince() (stamp int64, needed bool) {
	if s.Phase() == pb.Phase_PHASE_WAITING {
		return s.summary.GetDueAt(), !s.held()
	}
	return s.now, s.now > 0
}

// noteOutage sees to it that a time with no record costs no host anything.
func (l *Ledger) noteOutage(from, to int64) {
	l.clock.graceUntil = max(l.clock.graceUntil, to+min(to-from, longestGraceMs))
	switch e := l.summary; l.Phase() {
	case pb.Phase_PHASE_WORK:
		l.clock.lostMs += to - from
		if sealAt := to + l.params().GetWorkMs()/workLossDivisor; sealAt > e.GetSealAt() {
			e.SealAt = sealAt
			l.revise()
		}
	case pb.Phase_PHASE_VALIDATION:
		l.clock.lostMs += min(to, e.GetDeadline()) - from
		e.DutiesExcused = e.GetDutiesExcused() || l.rules() >= protocol.Version4 || l.clock.lostMs > l.windows.validationMs/excuseDivisor
	case pb.Phase_PHASE_ESCALATION:
		l.clock.abandonAt += to - from
		e.DutiesExcused = e.GetDutiesExcused() || l.awaitsSecondRound()
	}
}

func (l *Ledger) advanceValidation() {
	switch {
	case l.now > l.summary.GetDeadline():
		// The escalation window runs from this entry, so an outage does not shorten it.
		l.clock.abandonAt = l.now + l.windows.escalationMs/2
		l.summary.SecondDeadline = l.clock.abandonAt
		l.enter(pb.Phase_PHASE_ESCALATION)
	case l.now > l.summary.GetMidpoint() && !l.clock.pastMidpoint:
	default:
		return
	}
	if !l.clock.pastMidpoint {
		l.noteCongestion()
	}
	// The early votes that are left are void.
	l.clock.pastMidpoint = true
	l.voting.dropEarlyVotes()
	l.reviewAll()
}

func (l *Ledger) advanceEscalation() {
	c := &l.clock
	c.pastSecondDeadline = l.now > l.summary.GetSecondDeadline()
	if !c.pastAbandon && l.now >= max(c.abandonAt, c.graceUntil, c.backlogUntil) {
		c.pastAbandon = true
		l.reviewAll()
	}
}
