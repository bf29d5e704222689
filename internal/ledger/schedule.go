package ledger

import (
	"cmp"

	"google.golang.org/protobuf/proto"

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
func (s *state) held() bool { return protocol.Held(s.summary) }

// hold sets the first epoch that may not begin.
func (l *Ledger) hold(epoch uint64) {
	wasHeld, wasDue := l.held(), l.summary.GetDueAt()
	l.summary.HoldEpoch = epoch
	if l.phase() == pb.Phase_PHASE_WAITING && wasHeld && !l.held() && l.summary.GetDueAt() < l.now {
		l.summary.DueAt = 0 // time on hold is not caught up
	}
	if l.params().GetSurprise() && wasHeld != l.held() {
		l.voidDraw()
	}
	if l.summary.GetDueAt() != wasDue {
		l.revise()
	}
	l.beginIfDue()
}

func (l *Ledger) beginIfDue() {
	switch {
	case l.phase() != pb.Phase_PHASE_WAITING || l.held():
	case l.params().GetSurprise():
		l.startDraws()
	case l.now >= l.summary.GetDueAt():
		l.startClock(l.now)
		l.enter(pb.Phase_PHASE_CHALLENGE)
	}
}

// placeInPeriod fixes the time, once work has begun, from which the next epoch's
// is counted. A late epoch keeps its own, so that later ones catch up. Whole
// periods that were missed are dropped, or a long outage would rush them for days.
func (l *Ledger) placeInPeriod() {
	workAt := l.summary.GetWorkAt()
	l.summary.DueAt = workAt - (workAt-cmp.Or(l.summary.GetDueAt(), workAt))%l.windows.periodMs
}

// applyAtOnce undoes a mistake in the open epoch's own settings. A repeat changes nothing.
func (l *Ledger) applyAtOnce(p *pb.Params) {
	if l.phase() >= pb.Phase_PHASE_SEALED {
		l.shortenWindows(windowsOf(p))
		return
	}
	if proto.Equal(l.priced(p), l.params()) && !l.waitsTooLong() {
		return
	}
	l.setParams(p)
	l.module = l.nextModule
	l.summary.DueAt = 0
	l.voidDraw()
	if l.phase() == pb.Phase_PHASE_WORK {
		l.restartWork()
	}
	l.beginIfDue()
	l.revise()
}

// waitsTooLong reports whether the open epoch is further off than its own period allows, as the last one's was longer.
func (s *state) waitsTooLong() bool {
	return s.phase() == pb.Phase_PHASE_WAITING && s.summary.GetDueAt() > s.before.GetStamp()+s.windows.periodMs
}

// shortenWindows ends each of a sealed epoch's windows no later than if it began now with the new length.
func (l *Ledger) shortenWindows(to windows) {
	// Validators plan by the sealed settings, so a deadline counts as moved even if it is not published yet.
	cut := to.escalationMs < l.windows.escalationMs || l.phase() == pb.Phase_PHASE_SEALED && to.validationMs < l.windows.validationMs
	if cut {
		l.summary.DutiesExcused = true
	}
	// A window that stays as long keeps the time that outages have added to it.
	keepsValidation, keepsEscalation := to.validationMs >= l.windows.validationMs && l.hasRules6(), to.escalationMs >= l.windows.escalationMs && l.hasRules6()
	l.windows = windows{min(l.windows.validationMs, to.validationMs), min(l.windows.escalationMs, to.escalationMs), to.periodMs}
	switch e, deadline := l.summary, l.now+l.windows.validationMs; {
	case l.phase() == pb.Phase_PHASE_VALIDATION && !keepsValidation:
		e.DutiesExcused = e.GetDutiesExcused() || deadline < e.GetDeadline()
		l.bringForward(theMidpoint, l.now+l.windows.validationMs/2)
		l.bringForward(theDeadline, deadline)
	case l.phase() == pb.Phase_PHASE_ESCALATION && !keepsEscalation:
		l.bringForward(theSecondDeadline, l.now+l.windows.escalationMs/2)
	}
	l.revise()
}

func (l *Ledger) bringForward(m milestone, due int64) {
	if due < l.clock.due[m] {
		l.setDue(m, due)
	}
}
