package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

// Whenever a follower that is behind answers a heartbeat, Raft sends it an append, in case the last was lost. Each quorum
// read makes a heartbeat, so a follower would get more of them the fuller its link is. See journal/thin-links.md.

// sentAppend is the last append that a follower was sent.
type sentAppend struct {
	// Its entries follow the index after, and reach to end.
	term, after, end, commit uint64
	tick                     int64
}

// withoutRepeats returns what to send in the place of an append.
func (n *Node) withoutRepeats(m *pb.Message, to *link) (appends []*pb.Message) {
	last := &to.lastAppend
	after, entries := m.GetIndex(), m.GetEntries()
	end := after + uint64(len(entries))
	if !n.repeatsLast(m, to) {
		*last = sentAppend{m.GetTerm(), after, end, m.GetCommit(), n.ticks}
		return []*pb.Message{m}
	}
	// An empty append shows as well whether the last was lost.
	m.Entries = nil
	if m.GetCommit() != last.commit || n.ticks-last.tick >= heartbeatTicks {
		appends = append(appends, m)
		last.commit, last.tick = m.GetCommit(), n.ticks
	}
	if end > last.end {
		sent := last.end - after
		rest := proto.CloneOf(m)
		rest.Index, rest.LogTerm, rest.Entries = new(last.end), entries[sent-1].Term, entries[sent:]
		appends = append(appends, rest)
		last.end = end
	}
	return appends
}

// repeatsLast reports whether an append is empty where the last began or ended, or begins with the same entries
// only because Raft has yet to learn where the follower's log ends.
func (n *Node) repeatsLast(m *pb.Message, to *link) bool {
	switch last := to.lastAppend; {
	case m.GetTerm() != last.term:
		return false
	case len(m.GetEntries()) == 0:
		return m.GetIndex() == last.after || m.GetIndex() == last.end
	default:
		return m.GetIndex() == last.after && last.end > last.after && n.raft.Status().Progress[to.id].State == tracker.StateProbe
	}
}
