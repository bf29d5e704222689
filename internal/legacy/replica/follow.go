package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
)

// A follower takes nothing on its leader's word. The leader shows signed votes for its term, and
// signed acknowledgements for each commit. A keeper that has missed changes of keepers cannot count
// those, so it also goes by a second keeper's beat: of any two, one is sound. See journal/followers-check.md.

// maxAwaited bounds the acknowledgements that a follower keeps for entries that it has yet to get.
const maxAwaited = 1024

// following is what a node has checked of another keeper's term as leader.
type following struct {
	leadership
	// head is the furthest that the leader has signed, and the log is known to be the leader's up to matched.
	head    signed
	matched uint64
	// acked says how far each other keeper has acknowledged this same log, and proven how far it is committed.
	acked  map[uint64]uint64
	proven uint64
	// awaited are acknowledgements past matched. Their signatures are not checked yet.
	awaited []signed
	// elected is no later than the leader's election, or zero if that is not known.
	elected recordtime.Reading
	conduct conduct
}

// isQuorum reports whether some keepers are a majority of the voters. This keeper may lag behind a
// change of those, so it also counts by the roster in force, and by its configuration until it has caught up.
func (n *Node) isQuorum(leader uint64, has func(id uint64) bool) bool {
	if n.self.standing == wiped && n.possibleSources() <= 1 {
		return true
	}
	if most(n.voters(), has) || n.isMajorityOf(n.roster, leader, has) || most(union(n.voters(), n.roster), has) || n.isConfiguredQuorum(leader, has) {
		return true
	}
	return n.isAttestedQuorum(leader, has) || n.isLaterQuorum(leader, has)
}

// isConfiguredQuorum counts by the keepers that are named outside the data folder. An empty disk is part of no quorum.
func (n *Node) isConfiguredQuorum(leader uint64, has func(id uint64) bool) bool {
	if n.self.standing == wiped {
		return most(n.cfg.Members, func(id uint64) bool { return id != n.cfg.ID && has(id) })
	}
	return n.self.standing < current && n.isMajorityOf(n.cfg.Members, leader, has)
}

// isLaterQuorum counts by changes of keepers that this one has missed. The operator's signature does not show that the last of
// them came into force. But it drops at most one keeper, so a majority in which all have had a vote is half of the roster before it too.
func (n *Node) isLaterQuorum(leader uint64, has func(id uint64) bool) bool {
	return n.cfg.LaterVoters != nil && !n.quorumLive() && n.isMajorityOf(n.cfg.LaterVoters(), leader, has)
}

// possibleSources counts the configured keepers that may have a record. There is only one when a lone keeper is joined by others.
func (n *Node) possibleSources() (count int) {
	for _, id := range n.cfg.Members {
		if l := n.link(id); l.incarnation == 0 || l.standing > wiped {
			count++
		}
	}
	return count
}

func (n *Node) isSoleVoter(id uint64) bool {
	return n.isQuorum(id, func(other uint64) bool { return other == id })
}

func union(a, b []uint64) []uint64 {
	both := slices.Concat(a, b)
	slices.Sort(both)
	return slices.Compact(both)
}

// follow reports whether the sender of an append, a heartbeat or a snapshot leads its term, and then enters that term.
func (n *Node) follow(from *link, m Message) bool {
	claimed := leadership{m.raft.GetTerm(), from.id}
	if n.following.term == claimed.term {
		return n.following.leader == from.id && !n.staysDeposed()
	}
	if n.role == raft.StateLeader && claimed.term == n.hard.GetTerm() {
		return false
	}
	votes := slices.DeleteFunc(m.votes, func(vote signed) bool { return !n.verify(topicVote, claimed, vote) })
	elected := n.isQuorum(from.id, func(id uint64) bool { return hasSigner(votes, id) })
	seconded := slices.ContainsFunc(n.links, func(l *link) bool { return l != from && l.report.follows == claimed })
	if !elected && !seconded {
		return false
	}
	n.following = following{leadership: claimed, acked: map[uint64]uint64{}}
	n.following.conduct.offers = offers{byHash: map[digest]*offered{}, doublings: n.relief.doublingsAt(n.ticks)}
	neededOurs := elected && !n.isQuorum(from.id, func(id uint64) bool { return id != n.cfg.ID && hasSigner(votes, id) })
	if neededOurs && n.election.votedFor == claimed {
		n.following.elected = n.election.votedAt
	}
	n.enterTerm(claimed.term)
	return true
}

// enterTerm makes the node a follower in a term, unless it has reached that already.
func (n *Node) enterTerm(term uint64) {
	if term > n.hard.GetTerm() {
		n.step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: &term})
		n.drain()
	}
}

// provenCommit lowers the commit index in a leader's message to what is proven.
func (n *Node) provenCommit(m Message) *uint64 {
	f := &n.following
	claimed := min(m.raft.GetCommit(), f.matched)
	for _, ack := range m.acks {
		isNews := ack.index > max(f.proven, f.acked[ack.keeper]) && ack.keeper != n.cfg.ID
		hasRoom := len(f.awaited) < maxAwaited || ack.index <= f.matched
		if isNews && hasRoom && !slices.Contains(f.awaited, ack) {
			f.awaited = append(f.awaited, ack)
		}
	}
	n.prove(f.matched)
	var later []signed
	for _, ack := range f.awaited {
		if ack.index > f.matched {
			later = append(later, ack)
		} else if f.proven < claimed {
			n.countAck(ack)
		}
	}
	f.awaited = later
	return new(min(claimed, max(f.proven, n.committedElsewhere())))
}

func (n *Node) countAck(ack signed) {
	f := &n.following
	at, _ := n.chain.at(ack.index)
	if ack.index <= max(f.proven, f.acked[ack.keeper]) || at.hash != ack.hash || !n.verify(topicAck, f.leadership, ack) {
		return
	}
	f.acked[ack.keeper] = ack.index
	for _, index := range f.acked {
		n.prove(index)
	}
}

// prove notes that an entry up to matched is committed, if it is of the leader's term and a quorum holds it.
func (n *Node) prove(index uint64) {
	f := &n.following
	holds := func(id uint64) bool { return id == n.cfg.ID || id == f.leader || f.acked[id] >= index }
	if at, _ := n.chain.at(index); index > f.proven && at.term == f.term && n.isQuorum(f.leader, holds) {
		f.proven = index
	}
}

// committedElsewhere returns the last entry of this log that a keeper other than the leader has committed.
func (n *Node) committedElsewhere() (index uint64) {
	for _, l := range n.links {
		n.compareCommit(l)
		if l.id != n.following.leader {
			index = max(index, l.history.shared)
		}
	}
	return index
}

// keepAck checks a follower's acknowledgement on the leader, and keeps it to show to the others.
func (n *Node) keepAck(from *link, m Message) bool {
	index, ack := m.raft.GetIndex(), m.signed
	if from == n.self || index < n.chain.base {
		return true
	}
	at, held := n.chain.at(index)
	if !held || ack.keeper != from.id || ack.index != index || ack.hash != at.hash {
		return false
	}
	if index <= max(n.hard.GetCommit(), from.acked) {
		return true // it commits nothing, so its signature is not needed
	}
	if !n.verify(topicAck, leadership{n.hard.GetTerm(), n.cfg.ID}, ack) {
		return false
	}
	acks := slices.DeleteFunc(n.tenure.acks, func(s signed) bool { return s.keeper == from.id && s.index < index })
	if !hasSigner(acks, from.id) {
		acks = append(acks, ack)
	}
	n.tenure.acks = acks[max(len(acks)-consensus.MaxMembers, 0):]
	return true
}
