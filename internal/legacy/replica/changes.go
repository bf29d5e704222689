package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Majorities overlap only if their voters are at most one change apart. In Raft, holding a change tells a keeper that the one
// before is committed. Here a commit needs proof, so one that holds two uncommitted changes may be further behind, and does not
// stand. A faulty leader could bar every keeper that way, so the second is taken only on another keeper's word that the first is
// committed. If all who could give that may be down, a roster of the operator's will do. See journal/bugs/96r-two-hidden-changes.md.

// changesVoters reports whether an entry gives or takes a vote, if it is carried out.
func changesVoters(e *pb.Entry) bool {
	change, ok := memberChangeOf(e)
	return ok && change.GetType() != pb.ConfChangeAddLearnerNode
}

// mayBeTwoChangesBehind reports whether the log holds two changes of voters that are not committed here.
func (n *Node) mayBeTwoChangesBehind() bool {
	last, _ := n.chain.at(n.chain.last())
	return last.changeBefore > n.hard.GetCommit()
}

// countTimely counts the marks of an append up to the first change of voters that comes too early.
func (n *Node) countTimely(marks []mark) int {
	early := slices.IndexFunc(marks, func(m mark) bool {
		return m.changeBefore > n.hard.GetCommit() && !n.reportedCommitted(m.changeBefore)
	})
	if early < 0 || n.isSoleVoter(n.following.leader) || n.needsLeader() && n.expectsChanges() {
		return len(marks)
	}
	return early
}

// expectsChanges reports whether the operator has signed a roster that this keeper's voters have yet to reach.
func (n *Node) expectsChanges() bool {
	return len(n.roster) > 0 && !slices.Equal(n.roster, n.sortedVoters()) || n.cfg.LaterVoters != nil && n.cfg.LaterVoters() != nil
}

// commitChanges lets a keeper stand that lost its leader just as it caught up, and so may have the only log that can win.
func (n *Node) commitChanges() {
	last, _ := n.chain.at(n.chain.last())
	for _, index := range []uint64{last.changeBefore, last.lastChange} {
		if index > n.hard.GetCommit() && (n.isCalledCommitted(index) || n.pairHolds(index)) {
			// Raft takes a commit only from a leader.
			n.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(phantom)), Term: n.hard.Term, Commit: &index})
			n.forgetLeader()
		}
	}
}

// isCalledCommitted reports whether two keepers say that a change in this log is committed. A leader says so by sending the next.
// One will do if it makes a quorum with this keeper: a liar could then as well be elected by it, and commit the change as its leader.
// See journal/bugs/90h-no-election-after-a-missed-replacement.md.
func (n *Node) isCalledCommitted(index uint64) bool {
	matched, _ := n.chain.at(n.following.matched)
	words := 0
	for _, l := range n.links {
		hasCommitted := l.history.shared >= index
		if hasCommitted && n.isQuorum(l.id, func(id uint64) bool { return id == l.id || id == n.cfg.ID }) {
			return true
		}
		if hasCommitted || l.id == n.following.leader && matched.changeBefore == index {
			words++
		}
	}
	return words >= 2
}
