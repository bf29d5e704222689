package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Stamps never go back, so one that is far ahead would stay in the record for good. A follower cannot
// simply compare it with the clocks, since the log is rightly ahead of those once most have run fast
// and been put right. So it keeps a ceiling: the latest that record time can be. That rises with the time
// on which the clocks agree and with the ceilings of any two other keepers, and never with the log.

const (
	// stampToleranceMs is how far two sound keepers' readings of the time can differ.
	stampToleranceMs = 2 * MaxClockErrorMs
	// startAllowanceMs is how far past its last stamp a keeper's ceiling starts. While record time
	// is ahead of the clocks, one keeper that stayed up can so measure an outage of that length.
	startAllowanceMs = 30_000
	// trustLogTicks outlast the deposing of a faulty leader, and the next election.
	trustLogTicks = 10 * ticksASecond
)

// ceiling runs on as record time does while that is ahead of the clocks.
type ceiling struct{ ms, monoMs int64 }

func (c ceiling) at(monoMs int64) int64 {
	passed := monoMs - c.monoMs
	return c.ms + passed - passed/catchUpDivisor
}

func (c *ceiling) raise(ms, monoMs int64) {
	if ms > c.at(monoMs) {
		*c = ceiling{ms, monoMs}
	}
}

// ceilingMs reads the clocks, and returns the ceiling.
func (n *Node) ceilingMs() int64 {
	n.readClocks()
	_, mono := n.cfg.Clock()
	return n.ceiling.at(mono)
}

// takeCeiling raises the ceiling to another keeper's, as far as a second one's is as high.
func (n *Node) takeCeiling(from *link, ms, monoMs int64) {
	from.ceiling = ceiling{ms, monoMs}
	if ms <= n.ceiling.at(monoMs) {
		return
	}
	for _, l := range n.links {
		if l != from || n.isSoleVoter(from.id) {
			n.ceiling.raise(min(ms, l.ceiling.at(monoMs)), monoMs)
		}
	}
}

// reading is the time on which the clocks agreed at some moment. It is zero if they did not.
type reading struct{ clocksMs, monoMs int64 }

func (n *Node) takeReading() reading {
	if _, agreed := n.readClocks(); !agreed {
		return reading{}
	}
	_, mono := n.cfg.Clock()
	return reading{mono + n.time.offsetMs, mono}
}

// predates reports whether a stamp is surely earlier than a reading, even if the clocks have been put back since.
func (n *Node) predates(stamp int64, r reading) bool {
	return r != reading{} && stamp < min(r.clocksMs, r.monoMs+n.time.offsetMs)-stampToleranceMs
}

// acceptStamps checks the stamps of entries that are new to this follower, after the stamp before them.
func (n *Node) acceptStamps(previous int64, entries []*pb.Entry) bool {
	f := &n.following
	latest := previous
	for _, e := range entries {
		if !isStamped(e) {
			continue
		}
		stamp := stampOfEntry(e)
		if stamp < latest { // guard: stamp-falls
			return n.refuse("its stamps fall")
		}
		if e.GetTerm() == f.term && n.predates(stamp, f.elected) && !n.reportedCommitted(e.GetIndex()) { // guard: stamp-predates
			return n.refuse("its stamps are from before its election")
		}
		latest = stamp
	}
	if latest > previous && !n.isBelievable(latest) { // guard: stamp-ahead
		return n.refuseUnconfirmed("its stamps are ahead of the keepers' clocks")
	}
	if latest > previous {
		n.refusingTick, f.conduct.refusal, f.conduct.doubt = 0, grievance{}, ""
	}
	return true
}

// reportedCommitted reports whether a keeper other than the leader has said that it has committed an index, in a beat or an attestation.
func (n *Node) reportedCommitted(index uint64) bool {
	leader := n.following.leader
	return slices.ContainsFunc(n.links, func(l *link) bool { return l.id != leader && l.report.commit.index >= index }) ||
		slices.ContainsFunc(n.attestations, func(a *attestation) bool { return a.keeper != leader && a.index >= index })
}

// isBelievable reports whether record time can have reached a stamp.
func (n *Node) isBelievable(stamp int64) bool {
	limit := n.ceilingMs()
	wall, mono := n.cfg.Clock()
	if !n.time.known {
		limit = max(limit, wall)
	}
	if stamp <= limit+stampToleranceMs {
		return true
	}
	// A keeper that has restarted may have forgotten the fast clocks by which the leader's last entries were stamped.
	// It takes those entries in the end, if the record cannot go on without that leader.
	if n.self.standing == current || n.refusingTick == 0 || n.ticks-n.refusingTick < trustLogTicks || !n.needsLeader() {
		return false
	}
	n.cfg.Logger.Warn("taking stamps that are ahead of the clocks, as the record cannot go on without them", "seconds", (stamp-limit)/1000)
	n.ceiling.raise(stamp+startAllowanceMs, mono)
	return true
}
