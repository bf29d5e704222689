package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Majorities overlap only if their voters are at most one change apart. In Raft, holding a change tells a keeper that the one
// before is committed. Here a commit needs proof, so one that holds two uncommitted changes may be further behind, and does not
// stand. A faulty leader could bar every keeper that way, so the second is taken only on another keeper's word that the first is
// committed. If all who could give that may be down, a roster of the operator's will do. See journal/bug-96r-two-hidden-changes.md.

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

// commitEarlierChange lets a keeper stand that lost its leader just as it caught up, and so may have the only log that can win.
// It takes two keepers' word. A leader has given its own by sending the later change.
func (n *Node) commitEarlierChange() {
	last, _ := n.chain.at(n.chain.last())
	matched, _ := n.chain.at(n.following.matched)
	index, words := last.changeBefore, 0
	for _, l := range n.links {
		if l.history.shared >= index || l.id == n.following.leader && matched.changeBefore == index {
			words++
		}
	}
	if index > n.hard.GetCommit() && words >= 2 {
		// Raft takes a commit only from a leader.
		n.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(phantom)), Term: n.hard.Term, Commit: &index})
		n.forgetLeader()
	}
}
