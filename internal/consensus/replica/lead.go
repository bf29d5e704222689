package replica

// Stamps never go back. So once most clocks have run ahead and been put right, the log is ahead
// of them all. Record time then runs on from the last stamp, a little slowly, until they catch up.
//
// That needs no agreement. A keeper sees a stamp only after it was made, and counts less
// time than has passed, so it never gets further ahead of the right clocks than the log was.

const (
	// longestStandstillMs is how far the clocks may be behind the log, and simply be waited for.
	longestStandstillMs = 5000
	// While it is ahead, record time loses one part in catchUpDivisor.
	catchUpDivisor = 64
)

// lead is a stamp that is ahead of the clocks, and when it was seen.
type lead struct {
	active        bool
	stamp, monoMs int64
	// loadedStamp is the last on the disk at the start.
	loadedStamp int64
}

func (l *lead) at(monoMs int64) int64 {
	passed := monoMs - l.monoMs
	return l.stamp + passed - passed/catchUpDivisor
}

// runOn returns record time, given the time on which the clocks agree.
func (n *Node) runOn(clocksMs, monoMs int64, agreed bool) int64 {
	l := &n.lead
	begins := !l.active && agreed && n.stamp-clocksMs > longestStandstillMs // guard: run-on
	if begins {
		n.cfg.Logger.Warn("the keepers' clocks are behind the log, so record time runs on ahead of them", "seconds", (n.stamp-clocksMs)/1000)
	}
	if begins || l.active && n.stamp > l.at(monoMs) {
		l.active, l.stamp, l.monoMs = true, n.stamp, monoMs
	}
	if l.active && l.at(monoMs) <= clocksMs {
		l.active = false
		n.cfg.Logger.Info("record time follows the keepers' clocks again")
	}
	if !l.active {
		return clocksMs
	}
	return l.at(monoMs)
}

// unmeasuredOutageMs is added to a leader's first stamp if the clocks cannot tell how long the record was down.
// The rules know of an outage only by such a gap.
func (n *Node) unmeasuredOutageMs() int64 {
	if n.lead.active && n.stamp == n.lead.loadedStamp {
		return pausedStampGapMs
	}
	return 0
}
