package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A cold quorum shares two keepers with every majority of the next voters too, unless the voters are a pair.
// One of those may have gone on with a third, or alone. So a pair heeds a change as soon as its log holds it.
// See journal/bugs/two-keepers-became-three.md.

// changeOfPair returns the last change of two voters, unless it is applied.
func (n *Node) changeOfPair() (subject uint64, promotes bool) {
	last, _ := n.chain.at(n.chain.last())
	if len(n.voters()) != 2 || last.lastChange <= n.applied {
		return raft.None, false
	}
	return last.subject, last.promotes
}

// third returns the keeper that may have become a pair's third voter, if there is one.
func (n *Node) third() uint64 {
	if subject, promotes := n.changeOfPair(); promotes && slices.Contains(n.learners(), subject) {
		return subject
	}
	return raft.None
}

// mayHaveLeftPair reports whether the other voter may have gone on alone. Then only that one leads a cold quorum,
// and gets this keeper's vote if its disk holds the removal.
func (n *Node) mayHaveLeftPair() bool {
	subject, promotes := n.changeOfPair()
	return subject == n.cfg.ID && !promotes
}

// coldVoters returns the keepers whose disks count in a cold quorum.
func (n *Node) coldVoters() []uint64 {
	if third := n.third(); third != raft.None {
		return append(slices.Clip(n.voters()), third)
	}
	return n.voters()
}

// askThird repeats a request for a vote, which Raft sends only to the other voter. It tells the third that this disk holds its promotion.
func (n *Node) askThird(m *pb.Message) {
	isStored := n.disk.Index == m.GetIndex() && n.disk.Term == m.GetLogTerm()
	if third := n.third(); third != raft.None && isStored {
		request := proto.CloneOf(m)
		request.To = &third
		n.sendRaft(request)
	}
}

// pairHolds reports whether both voters have asked for this keeper's vote with logs that hold its promotion.
// Its own log may be the only one that can win, so it must not wait for a leader to commit that entry.
// No vouch stands in for a request: a voter that lacks the promotion would form a cold quorum with an old disk of the other.
func (n *Node) pairHolds(promotion uint64) bool {
	holds := func(id uint64) bool {
		end := n.link(id).stoodWith
		own, held := n.chain.at(end.index)
		return held && end.index >= promotion && end == logEnd(end.index, own.term)
	}
	return n.third() == n.cfg.ID && most(n.voters(), holds)
}
