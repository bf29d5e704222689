package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// In Raft any message of a later term ends the present one. A sound keeper needs that, as when it
// comes back from an election that nobody else heard of, and it can show no proof. So each keeper
// has an allowance of terms that it may end on its own word.

const (
	// A keeper may stand candidacyBurst times at once, and then once each candidacyTicks.
	candidacyBurst, candidacyTicks = 3, 120 * ticksASecond
	// It may unseat a working leader unseatBurst times at once, and then once each unseatTicks.
	unseatBurst, unseatTicks = 2, 60 * ticksASecond
	// openTicks beyond two waits for an election, any keeper may stand, since it may be the only one that can win.
	openTicks = 2 * ticksASecond
)

// allowance is a token bucket, kept as the moment at which it is full again. That is a tick, or for a ration a value of Node.refilled.
type allowance int64

func (a allowance) has(now, burst, costTicks int64) bool {
	return a.covers(now, burst*costTicks, costTicks)
}

func (a allowance) covers(now, size, cost int64) bool { return max(int64(a)-now, 0)+cost <= size }

func (a *allowance) spend(now, costTicks int64) { *a = allowance(max(int64(*a), now) + costTicks) }

// reputation is what a node remembers of another keeper, whichever run of it.
type reputation struct {
	candidacies, unseatings allowance
	// These are its rations as a proposer and as a leader. Before warnTick, no warning says again that it has none left.
	proposed, appended allowance
	warnTick           int64
	// bannedUntilTick is set when it is deposed.
	bannedUntilTick int64
	// signedTwoHistories is set once this node has seen the proof.
	signedTwoHistories bool
}

// admit reports whether one of Raft's messages may be acted on, going by its term and its sender.
func (n *Node) admit(from *link, m Message) bool {
	term, ours := m.raft.GetTerm(), n.hard.GetTerm()
	switch m.raft.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		return term < ours || n.follow(from, m)
	case pb.MsgTimeoutNow, pb.MsgReadIndexResp:
		return term == ours && n.following.leadership == leadership{term, from.id}
	case pb.MsgPreVote:
		return !n.inLease() && n.mayStand(from)
	case pb.MsgPreVoteResp:
		if !m.raft.GetReject() {
			return true // it names a term that has not begun
		}
	case pb.MsgVote:
		if n.isHandover(m) {
			return true
		}
	}
	return term <= ours || n.grantTerm(from, m.raft)
}

// inLease reports whether the node leads, or has heard from its leader so lately that it helps nobody depose it.
func (n *Node) inLease() bool { return n.leader != raft.None && n.election.idle < leaseTicks }

// isHandover reports whether the present leader has asked a candidate to stand.
func (n *Node) isHandover(m Message) bool {
	heir := leadership{n.hard.GetTerm() + 1, m.From}
	return len(m.raft.GetContext()) > 0 && m.raft.GetTerm() == heir.term &&
		m.signed.keeper == n.leader && n.verify(topicHandover, heir, m.signed)
}

func (n *Node) mayStand(l *link) bool {
	open := n.ticks-n.election.settledTick >= 2*n.patience()+openTicks
	isBarred := n.ticks < l.reputation.bannedUntilTick || n.relief.rests(l.id, n.ticks)
	return open || !isBarred && l.reputation.candidacies.has(n.ticks, candidacyBurst, candidacyTicks)
}

// grantTerm reports whether a message of a later term may end this one, and charges its sender for that.
func (n *Node) grantTerm(from *link, m *pb.Message) bool {
	theirs := &from.reputation
	// Nothing else tells a keeper with no leader of a term that it needs.
	concernsElection := m.GetType() == pb.MsgVote || n.role != raft.StateFollower && (m.GetType() == pb.MsgVoteResp || m.GetType() == pb.MsgPreVoteResp)
	switch {
	// There has been under one election a millisecond since 1970. That bound is the same for all keepers, and keeps terms from overflowing.
	case m.GetTerm() > uint64(n.time.CeilingMs()):
		return false
	case n.role == raft.StateLeader && m.GetType() == pb.MsgAppResp: // that is how Raft says that it cannot follow
		if !theirs.unseatings.has(n.ticks, unseatBurst, unseatTicks) {
			return false
		}
		theirs.unseatings.spend(n.ticks, unseatTicks)
		n.cfg.Logger.Warn("giving up the lead, as a keeper says that it is in a later term", "by", from.id, "term", m.GetTerm())
	case !concernsElection || n.inLease() || !n.mayStand(from):
		return false
	case theirs.candidacies.has(n.ticks, candidacyBurst, candidacyTicks):
		theirs.candidacies.spend(n.ticks, candidacyTicks)
	}
	n.election.noteTerm(from.id)
	return true
}
