package replica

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
	// While it is ahead, record time loses one part in catchUpDivisor.
	catchUpDivisor = 64
)

// count is a stamp plus the time that has passed since it was made.
type count struct {
	ms int64
	// term is that of the leader that made the stamp, or zero if nobody knows how long ago that was.
	term uint64
	// ahead is set if its keeper takes it for record time.
	ahead bool
}

// lead is a node's own count, as it stood at monoMs.
type lead struct {
	count
	monoMs int64
	// advised is set if the count came from a keeper that takes it for record time.
	advised bool
}

func (l *lead) at(monoMs int64) int64 {
	passed := monoMs - l.monoMs
	return l.ms + passed - passed/catchUpDivisor
}

// countAt returns the node's count, which is never behind its log.
func (n *Node) countAt(monoMs int64) count {
	l := &n.lead
	if behind := n.stamp - l.at(monoMs); behind > 0 {
		l.ms, l.monoMs = n.stamp, monoMs
		if behind > longestTripMs {
			l.term = 0
		}
	}
	return count{l.at(monoMs), l.term, l.ahead}
}

// followCount moves the node's count as little as a beat's age allows, so that errors do not add up from leader to leader.
func (n *Node) followCount(from *link, b beat, monoMs int64) {
	l, own := &n.lead, n.countAt(monoMs)
	age, prompt := b.age(monoMs)
	if better := b.count.term > own.term || b.count.term == own.term && own.term != 0 && from.id == n.leader; !better || !prompt {
		return
	}
	if b.count.term > n.hard.GetTerm() || b.count.ms > own.ms && b.count.ms > n.ceilingMs()+MaxClockErrorMs { // guard: count-is-possible
		return
	}
	l.term, l.advised = b.count.term, b.count.ahead
	if ms := min(max(own.ms, b.count.ms), b.count.ms+age); ms != own.ms {
		l.ms, l.monoMs = ms, monoMs
	}
}

// runOn returns record time, given the time on which the clocks agree.
func (n *Node) runOn(clocksMs, monoMs int64, agreed bool) int64 {
	l, countMs := &n.lead, n.countAt(monoMs).ms
	behindLog := n.stamp-clocksMs > longestStandstillMs // guard: run-on
	behindOthers := l.advised && countMs-clocksMs > MaxClockErrorMs
	switch {
	case !l.ahead && agreed && (behindLog || behindOthers):
		l.ahead = true
		n.cfg.Logger.Warn("the keepers' clocks are behind the log, so record time runs on ahead of them", "seconds", (countMs-clocksMs)/1000)
	case l.ahead && countMs <= clocksMs:
		l.ahead, l.advised = false, false
		n.cfg.Logger.Info("record time follows the keepers' clocks again")
	}
	if l.ahead {
		return countMs
	}
	return clocksMs
}

// unmeasured reports whether neither the clocks nor a count can tell how long ago the last stamp was made.
func (n *Node) unmeasured() bool { return n.lead.ahead && n.lead.term == 0 }

// awaitsCount gives a keeper that may have stayed up a moment to reach a new leader.
func (n *Node) awaitsCount() bool {
	_, mono := n.cfg.Clock()
	unread := func(id uint64) bool { return id != n.cfg.ID && !n.link(id).clock.fresh(mono) }
	return n.unmeasured() && n.ticks-n.election.ledSince <= liveTicks && slices.ContainsFunc(n.voters(), unread)
}

// nextStamp returns a leader's stamp for the given record time, and counts on from it.
func (n *Node) nextStamp(nowMs int64) int64 {
	l := &n.lead
	stamp := max(nowMs, n.stamp) // guard: stamps-rise
	if !l.ahead {
		_, l.monoMs = n.cfg.Clock()
		l.ms, l.advised = stamp, false
	}
	if l.term != n.hard.GetTerm() {
		l.term = n.hard.GetTerm()
		n.sendBeats()
	}
	return stamp
}
