package replica

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
)

// A leader could answer a read with too low an index. So a follower also asks the other followers how far they are,
// and a read is done only once one of these is applied here:
//
//   - all that the leader has sent to enough followers that every majority has one of them, or
//   - all that each follower which answers has committed.
//
// The second lets a bare majority serve. No answer counts past what the leader has signed,
// so a faulty follower holds no read up for long. See journal/bugs/96a-stale-look-ups.md.

// extent is how far a follower's log reached after it was asked in a round of reads.
type extent struct {
	round, term, commit uint64
	head                signed
}

const extentSize = 3*8 + signedSize

func (e *extent) appendTo(data []byte) []byte {
	return e.head.appendTo(appendWords(data, e.round, e.term, e.commit))
}

func decodeExtent(body []byte) extent {
	return extent{word(body, 0), word(body, 1), word(body, 2), decodeSigned(body[3*8:])}
}

// inquiry is what a node's reads have asked one follower, and heard from it. One question is open at a time, so a thin link gets few.
type inquiry struct {
	// round is that of the last question. It is open from openTick until it is answered.
	round, answered    uint64
	openTick, sentTick int64
	heads, commits     answers
	// head is the last whose signature was checked.
	head signed
}

func (q *inquiry) isOpen() bool { return q.round > q.answered }

// confirmsReads reports whether a keeper is a follower that can be asked now.
func (n *Node) confirmsReads(l *link) bool {
	return l.id != n.leader && n.isVoter(l.id) && n.ready(l.id) && n.sound(l) && (l == n.self || n.time.Heard(l.id))
}

// inquire asks each follower about the latest round, and repeats the questions that may be lost.
func (n *Node) inquire() {
	r := &n.reads
	if n.leader == raft.None || n.role == raft.StateLeader {
		return
	}
	for _, l := range n.links {
		q := &l.inquiry
		isNew := !q.isOpen() && r.asked > max(q.round, r.done, r.failed)
		isLost := q.isOpen() && n.ticks-q.sentTick >= readRetryTicks
		if !isNew && !isLost || !n.confirmsReads(l) {
			continue
		}
		if isNew {
			q.round, q.openTick = r.asked, n.ticks
		}
		q.sentTick = n.ticks
		if l == n.self {
			n.takeExtent(l, n.extent(q.round))
		} else {
			n.send(l.id, Message{kind: kindAskExtent, extent: extent{round: q.round}})
		}
	}
}

func (n *Node) extent(round uint64) extent {
	return extent{round, n.following.term, n.hard.GetCommit(), n.following.head}
}

// takeExtent ignores the follower of a later leader. That leader then has a moment to end this node's reads.
func (n *Node) takeExtent(from *link, e extent) {
	q, f := &from.inquiry, &n.following
	if !q.isOpen() || e.round != q.round || e.term > f.term {
		return
	}
	head := e.head.index
	switch {
	case e.term < f.term:
		head = 0
	case head <= f.head.index:
	case e.head == q.head || e.head.keeper == f.leader && n.verify(topicHead, f.leadership, e.head):
		q.head = e.head
	default:
		head = 0
	}
	q.answered = e.round
	q.heads.add(answer{e.round, head})
	q.commits.add(answer{e.round, min(e.commit, head)})
}

// confirmedRound returns the last round of reads that the other followers hold up no longer.
func (n *Node) confirmedRound() uint64 {
	if n.role == raft.StateLeader {
		return math.MaxUint64
	}
	// An entry of the leader's term follows all that earlier leaders have committed.
	if last, _ := n.chain.at(n.applied); last.term != n.hard.GetTerm() {
		return 0
	}
	byCommits, byHeads := uint64(math.MaxUint64), make([]uint64, 0, 9)
	for _, l := range n.links {
		q := &l.inquiry
		heads, commits := q.heads.doneAt(n.applied), q.commits.doneAt(n.applied)
		if l.id != n.leader && n.isVoter(l.id) {
			byHeads = append(byHeads, heads)
		}
		isSilent := q.isOpen() && n.ticks-q.openTick > liveTicks
		if len(q.commits.unapplied) > 0 || n.confirmsReads(l) && !isSilent {
			byCommits = min(byCommits, commits)
		}
	}
	enough := len(n.voters()) - n.majority() + 1
	if len(byHeads) < enough {
		return byCommits
	}
	slices.Sort(byHeads)
	return max(byCommits, byHeads[len(byHeads)-enough])
}
