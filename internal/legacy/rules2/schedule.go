package rules2

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// windows are the lengths of time that an epoch runs by. They are its params',
// unless an order has shortened them since the snapshot froze those.
type windows struct{ validationMs, escalationMs, periodMs int64 }

func windowsOf(p *pb.Params) windows {
	return windows{p.GetValidationMs(), p.GetEscalationMs(), protocol.PeriodMs(p)}
}

// held reports whether the operator keeps the open epoch from beginning.
func (l *Ledger) held() bool { return l.holdEpoch != 0 && l.epoch.Number() >= l.holdEpoch }

// hold sets the first epoch that may not begin.
func (l *Ledger) hold(epoch uint64) {
	e := l.epoch
	wasHeld := l.held()
	l.holdEpoch, e.summary.HoldEpoch = epoch, epoch
	if e.Phase() == pb.Phase_PHASE_WAITING && wasHeld && !l.held() && e.summary.GetDueAt() < l.now {
		e.summary.DueAt = 0 // time on hold is not caught up
	}
	l.beginIfDue()
}

func (l *Ledger) beginIfDue() {
	if e := l.epoch; e.Phase() == pb.Phase_PHASE_WAITING && !l.held() && l.now >= e.summary.GetDueAt() {
		l.enter(pb.Phase_PHASE_CHALLENGE)
	}
}

// placeInPeriod fixes the time, once work has begun, from which the next epoch's
// is counted. A late epoch keeps its own, so that later ones catch up. Whole
// periods that were missed are dropped, or a long outage would rush them for days.
func (e *Epoch) placeInPeriod() {
	s := e.summary
	if s.GetDueAt() == 0 {
		s.DueAt = s.GetWorkAt()
	}
	s.DueAt = s.GetWorkAt() - (s.GetWorkAt()-s.GetDueAt())%e.windows.periodMs
}

// applyAtOnce undoes a mistake in the open epoch's own settings.
func (l *Ledger) applyAtOnce(p *pb.Params) {
	e := l.epoch
	if e.Phase() >= pb.Phase_PHASE_SEALED {
		l.shortenWindows(windowsOf(p))
		return
	}
	e.setParams(p)
	e.summary.DueAt = 0
	if e.Phase() == pb.Phase_PHASE_WORK {
		l.restartWork()
	}
	l.beginIfDue()
	l.revise()
}

// shortenWindows ends each of a sealed epoch's windows no later than if it began now with the new length.
func (l *Ledger) shortenWindows(to windows) {
	e, s := l.epoch, l.epoch.summary
	e.windows = windows{min(e.windows.validationMs, to.validationMs), min(e.windows.escalationMs, to.escalationMs), to.periodMs}
	switch deadline := l.now + e.windows.validationMs; e.Phase() {
	case pb.Phase_PHASE_VALIDATION:
		s.DutiesExcused = s.GetDutiesExcused() || deadline < s.GetDeadline()
		s.Midpoint = min(s.GetMidpoint(), l.now+e.windows.validationMs/2)
		s.Deadline = min(s.GetDeadline(), deadline)
	case pb.Phase_PHASE_ESCALATION:
		e.clock.abandonAt = min(e.clock.abandonAt, l.now+e.windows.escalationMs/2)
		s.SecondDeadline = min(s.GetSecondDeadline(), e.clock.abandonAt)
	}
	for _, c := range e.clock.escalated {
		c.rerunAt = min(c.rerunAt, l.now+e.windows.validationMs/headStartDivisor)
	}
	l.revise()
}
