package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A cold quorum shares two keepers with every majority of the next voters too, except where two keepers become three.
// There, one of the two and the third may have gone on, so the third belongs to a cold quorum as soon as the log holds
// its promotion. See journal/bug-new-two-keepers-became-three.md.

// thirds returns the keepers that may have become the third voter.
func (n *Node) thirds() []uint64 {
	if last, _ := n.chain.at(n.chain.last()); len(n.voters()) != 2 || last.lastChange <= n.applied {
		return nil
	}
	return n.learners()
}

// coldVoters returns the keepers whose disks count in a cold quorum.
func (n *Node) coldVoters() []uint64 { return append(slices.Clip(n.voters()), n.thirds()...) }

// askThirds repeats a request for a vote, which Raft sends only to the other voter.
func (n *Node) askThirds(m *pb.Message) {
	for _, id := range n.thirds() {
		request := proto.CloneOf(m)
		request.To = &id
		n.sendRaft(request)
	}
}

// isAskedAsThird reports whether a voter that holds this keeper's promotion has asked for its vote. No log without that entry can
// win then. This keeper's may be the only one that can, so it must not wait for a leader to commit the entry.
func (n *Node) isAskedAsThird(promotion uint64) bool {
	end := n.election.candidateEnd
	own, held := n.chain.at(end.index)
	return slices.Contains(n.thirds(), n.cfg.ID) && held && end.index >= promotion && end == logEnd(end.index, own.term)
}
