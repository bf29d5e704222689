package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// stepAppend checks an append of the leader that this node follows, and gives Raft its first
// entries, as many as are filled. The rest count only for the hash that the leader has signed.
func (n *Node) stepAppend(a Message, filled int) {
	m, f := a.raft, &n.following
	if m.GetTerm() != n.hard.GetTerm() || f.conduct.deposed {
		return
	}
	previous, held := n.chain.at(m.GetIndex())
	if m.GetIndex() < n.hard.GetCommit() || !held || previous.term != m.GetLogTerm() {
		m.Entries, m.Commit = nil, nil // Raft only answers where to go on
		n.step(m)
		return
	}
	marks, end := make([]mark, len(m.GetEntries())), previous
	for i, e := range m.GetEntries() {
		end = end.next(e, a.payloads[i])
		marks[i] = end
	}
	if end.hash != a.signed.hash {
		n.askFromCommit(m)
		return
	}
	if a.signed != f.head && !n.verify(topicHead, f.leadership, a.signed) {
		return
	}
	timely := n.countTimely(marks)
	if timely < len(marks) {
		f.conduct.doubt = "it sends a second change of keepers before the first is known to be committed"
	}
	if timely == 0 && len(marks) > 0 {
		return // an answer would have the leader repeat it at once
	}
	filled = min(filled, timely)
	m.Entries = m.GetEntries()[:filled]
	if !n.takeEntries(a, marks[:filled]) {
		return
	}
	if a.signed.index > f.head.index {
		f.head = a.signed
	}
	f.matched = max(f.matched, m.GetIndex()+uint64(filled))
	m.Commit = n.provenCommit(a)
	n.step(m)
}

// takeEntries puts the marks of an append's new entries in the chain, unless it refuses them.
func (n *Node) takeEntries(a Message, marks []mark) bool {
	m := a.raft
	for i, e := range m.GetEntries() {
		ours, held := n.chain.at(e.GetIndex())
		if held && ours.term == marks[i].term && ours.hash == marks[i].hash {
			continue
		}
		if e.GetIndex() <= n.following.matched {
			n.convictLeader(a.signed)
			return false
		}
		before, _ := n.chain.at(e.GetIndex() - 1)
		if !n.acceptBytes(m.GetEntries()[i:], a.acks) || !n.acceptStamps(before.stamp, m.GetEntries()[i:]) {
			return false
		}
		if held && ours.term == e.GetTerm() {
			n.discardFrom(e.GetIndex(), before.term, m)
		}
		n.chain.replaceFrom(e.GetIndex(), marks[i:])
		for j := i; j < len(marks); j++ {
			n.noteLogged(m.GetEntries()[j], a.payloads[j])
		}
		break
	}
	return true
}

// askFromCommit refuses an append whose hash does not follow from this log. The two logs
// may differ before it, so the leader is asked for all that is not committed here.
func (n *Node) askFromCommit(m *pb.Message) {
	if m.GetIndex() > n.hard.GetCommit() {
		n.sendRaft(&pb.Message{
			Type: pb.MsgAppResp.Enum(), From: m.To, To: m.From, Term: m.Term, Index: m.Index, Reject: new(true), RejectHint: n.hard.Commit,
		})
	}
}

// discardFrom makes Raft drop entries that a faulty leader gave only to some keepers, under the index and
// term of others. Raft drops entries only for one of another term, so it is given such an entry,
// which the real append replaces before anything is written.
func (n *Node) discardFrom(index, previousTerm uint64, m *pb.Message) {
	n.step(&pb.Message{
		Type: m.Type, From: m.From, To: m.To, Term: m.Term, Index: new(index - 1), LogTerm: &previousTerm,
		Entries: []*pb.Entry{{Index: &index, Term: new(m.GetTerm() + 1)}},
	})
}
