package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// trustLogTicks outlast the deposing of a faulty leader, and the next election.
const trustLogTicks = 10 * ticksASecond

// acceptStamps checks the stamps of entries that are new to this follower, after the stamp before them.
func (n *Node) acceptStamps(previous int64, entries []*pb.Entry) bool {
	f := &n.following
	latest := previous
	for _, e := range entries {
		if !isStamped(e) {
			continue
		}
		stamp := stampOfEntry(e)
		if stamp < latest {
			return n.refuse("its stamps fall")
		}
		if e.GetTerm() == f.term && n.time.Predates(stamp, f.elected) && !n.reportedCommitted(e.GetIndex()) {
			return n.refuse("its stamps are from before its election")
		}
		latest = stamp
	}
	if latest > previous && !n.isBelievable(latest) {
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
	if n.time.Believes(stamp) {
		return true
	}
	// A keeper that has restarted may have forgotten the fast clocks by which the leader's last entries were stamped.
	// It takes those entries in the end, if the record cannot go on without that leader.
	if n.self.standing == current || n.refusingTick == 0 || n.ticks-n.refusingTick < trustLogTicks || !n.needsLeader() {
		return false
	}
	n.time.Trust(stamp)
	return true
}
