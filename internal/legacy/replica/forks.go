package replica

import (
	"fmt"
	"slices"
)

// Three of five make a quorum, so a leader that signs two histories can commit each with two followers.
// That cannot be prevented here, but keepers that hear each other notice it within a beat or two.

// point is a chain's hash at one index.
type point struct {
	index uint64
	hash  digest
}

// report is what a keeper's beats tell of its log.
type report struct {
	follows leadership
	// head is the furthest that it has from that leader.
	head     signed
	commit   point
	snapshot signed
	// complains is set if it wants that leader deposed, and weary if it wants it relieved.
	complains, weary bool
}

// history is how another keeper's committed log compares with this one.
type history struct {
	// shared is the last entry that it has committed and that is the same here.
	shared uint64
	// awaited is a commit of its that this log has yet to reach.
	awaited point
	// differs is set if both have committed an entry, and not the same.
	differs bool
}

func (n *Node) report() report {
	committed, _ := n.chain.at(n.hard.GetCommit())
	return report{
		follows: n.following.leadership, head: n.following.head, complains: n.accusesLeader(), weary: n.isWeary(),
		commit: point{n.hard.GetCommit(), committed.hash}, snapshot: n.snapshots.signed,
	}
}

// reportTo shows a keeper with another history this log's hash at its own commit, as its log may never reach a later one.
func (n *Node) reportTo(to *link) report {
	r, theirs := n.report(), to.report.commit.index
	ours, held := n.chain.at(theirs)
	if to.history.differs && held && theirs < r.commit.index {
		r.commit = point{theirs, ours.hash}
	}
	return r
}

func (n *Node) takeReport(from *link, r report) {
	from.report = r
	n.compareHead(r)
	n.compareCommit(from)
	n.compactIfSigned()
	n.retakeSnapshot()
}

// compareHead convicts the leader if it has signed for another keeper what it has not for this one.
func (n *Node) compareHead(r report) {
	f := &n.following
	ours, held := n.chain.at(r.head.index)
	sameLeader := r.follows == f.leadership && r.head.keeper == f.leader
	if sameLeader && held && r.head.index <= f.matched && r.head.hash != ours.hash && n.verify(topicHead, f.leadership, r.head) {
		n.convictLeader(r.head)
	}
}

// convictLeader takes a head of the leader's that is not on the chain which it signed for this node.
func (n *Node) convictLeader(other signed) {
	f := &n.following
	theirs := &n.link(f.leader).reputation
	if theirs.signedTwoHistories {
		return
	}
	theirs.signedTwoHistories = true
	n.cfg.Logger.Error("a keeper has signed two histories; remove it", "faulty", f.leader, "term", f.term)
	if n.cfg.OnFork != nil {
		n.cfg.OnFork(f.leader, fmt.Sprintf("term %d\none %x\nother %x\n", f.term, f.head.appendTo(nil), other.appendTo(nil)))
	}
}

// convicted returns the keepers that are known to have signed two histories.
func (n *Node) convicted() (ids []uint64) {
	for _, l := range n.links {
		if l.reputation.signedTwoHistories && n.isMember(l.id) {
			ids = append(ids, l.id)
		}
	}
	return ids
}

// compareCommit compares another keeper's commits with this log. One is kept until the log reaches it, as the latest may always be ahead.
func (n *Node) compareCommit(l *link) {
	h := &l.history
	for _, theirs := range []point{h.awaited, l.report.commit} {
		switch ours, held := n.chain.at(theirs.index); {
		case !held || !ours.isChained():
		case ours.hash == theirs.hash:
			h.shared, h.differs = max(h.shared, theirs.index), false
		case theirs.index <= n.hard.GetCommit():
			h.differs = true
		}
	}
	if h.awaited.index <= n.chain.last() || h.awaited.index > l.report.commit.index {
		h.awaited = l.report.commit
	}
}

// haltIfForked halts the node if a sound keeper has committed another history: one of any two, or one beside a convicted leader.
// It first lets a few beats tell the others.
func (n *Node) haltIfForked() {
	convicted := n.convicted()
	var differing []uint64
	for _, l := range n.links {
		if l.history.differs && n.isVoter(l.id) && !slices.Contains(convicted, l.id) {
			differing = append(differing, l.id)
		}
	}
	// Where most sound keepers have one history, only the rest halt.
	sound := len(n.voters()) - 1
	proven := len(differing) > 1 || len(differing) == 1 && len(convicted) > 0
	if !proven || 2*len(differing) < sound {
		n.unforkedTick = n.ticks
	}
	if n.ticks-n.unforkedTick > liveTicks {
		n.err = fmt.Errorf("keepers %v have committed another history than this one; keepers known to have signed both: %v", differing, convicted)
	}
}
