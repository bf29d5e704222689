package recordtime

import "slices"

// Stamps never go back. So once most clocks have run ahead and been put right, the log is ahead
// of them all. Record time then runs on from the last stamp, a little slowly, until they catch up.
//
// Each keeper counts that time for itself, and a restart loses the count. So beats carry it, with the term of the
// leader from whose stamps it comes. A keeper follows its leader's count, and any of a later term, in both directions.
// One that stayed up thus measures a short outage for all (see ceiling.go), and gives way if the log has gone on without it.

const (
	// longestStandstillMs is how far the clocks may be behind the log, and simply be waited for.
	longestStandstillMs = 5000
	// CatchUpDivisor says how slowly: while it is ahead, record time loses one part in so many.
	CatchUpDivisor = 64
)

// Count is a stamp plus the time that has passed since it was made.
type Count struct {
	Ms int64
	// Term is that of the leader that made the stamp, or zero if nobody knows how long ago that was.
	Term uint64
	// Ahead is set if its keeper takes it for record time.
	Ahead bool
}

// lead is a keeper's own count, as it stood at monoMs.
type lead struct {
	Count
	monoMs int64
	// advised is set if the count came from a keeper that takes it for record time.
	advised bool
}

func (l *lead) at(monoMs int64) int64 { return ceiling{l.Ms, l.monoMs}.at(monoMs) }

// countAt returns the keeper's count, which is never behind its log.
func (t *Time) countAt(monoMs int64) Count {
	l, stamp := &t.lead, t.record().Stamp
	if behind := stamp - l.at(monoMs); behind > 0 {
		l.Ms, l.monoMs = stamp, monoMs
		if behind > longestTripMs {
			l.Term = 0
		}
	}
	return Count{l.at(monoMs), l.Term, l.Ahead}
}

// followCount moves the keeper's count as little as a beat's age allows, so that errors do not add up from leader to leader.
func (t *Time) followCount(from uint64, b Beat, monoMs int64) {
	l, own, r := &t.lead, t.countAt(monoMs), t.record()
	age, prompt := b.Age(monoMs)
	if better := b.Count.Term > own.Term || b.Count.Term == own.Term && own.Term != 0 && from == r.Leader; !better || !prompt {
		return
	}
	if b.Count.Term > max(r.Term, r.HeardTerm) || b.Count.Ms > own.Ms && b.Count.Ms > t.CeilingMs()+MaxClockErrorMs { // guard: count-is-possible
		return
	}
	l.Term, l.advised = b.Count.Term, b.Count.Ahead
	if ms := min(max(own.Ms, b.Count.Ms), b.Count.Ms+age); ms != own.Ms {
		l.Ms, l.monoMs = ms, monoMs
	}
}

// runOn returns record time, given the time on which the clocks agree.
func (t *Time) runOn(clocksMs, monoMs int64, agreed bool) int64 {
	l, countMs := &t.lead, t.countAt(monoMs).Ms
	behindLog := t.record().Stamp-clocksMs > longestStandstillMs // guard: run-on
	behindOthers := l.advised && min(countMs, t.ceiling.at(monoMs))-clocksMs > MaxClockErrorMs
	switch {
	case !l.Ahead && agreed && (behindLog || behindOthers):
		l.Ahead = true
		t.logger.Warn("the keepers' clocks are behind the log, so record time runs on ahead of them", "seconds", (countMs-clocksMs)/1000)
	case l.Ahead && countMs <= clocksMs:
		l.Ahead, l.advised = false, false
		t.logger.Info("record time follows the keepers' clocks again")
	}
	if l.Ahead {
		return countMs
	}
	return clocksMs
}

// MayLearnCount reports whether neither the clocks nor a count can tell how long ago the last stamp was made,
// while a voter that may have stayed up is unheard. A new leader then waits a moment before it stamps.
func (t *Time) MayLearnCount() bool {
	_, mono := t.clock()
	unread := func(id uint64) bool { return id != t.id && !t.peer(id).fresh(mono) }
	return t.lead.Ahead && t.lead.Term == 0 && slices.ContainsFunc(t.record().Voters, unread)
}

// NextStamp returns a leader's stamp for the given record time, and counts on from it.
// After the first of a term, the others should be sent beats.
func (t *Time) NextStamp(nowMs int64) (stamp int64, first bool) {
	l, r := &t.lead, t.record()
	stamp = max(nowMs, r.Stamp) // guard: stamps-rise
	if !l.Ahead {
		_, l.monoMs = t.clock()
		l.Ms, l.advised = stamp, false
	}
	first, l.Term = l.Term != r.Term, r.Term
	return stamp, first
}
