package replica

import (
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
)

// Raft trusts every keeper to remember its votes and acknowledgements. A disk
// that was rolled back looks like any other, so here no keeper is trusted
// after a start. One rule covers elections and commits alike:
//
//	A quorum is a majority of trusted keepers, or a majority plus one of
//	keepers that have a disk and were running when the leader campaigned.
//
// The second kind shares two keepers with every majority, so it outlives one
// rollback. Raft is told of a vote or an acknowledgement only when counting
// it cannot break the rule.
//
// A keeper is trusted again once it holds a committed rejoin entry that names
// its incarnation. That entry follows all that the keeper ever acknowledged.
// It also spoils any election that still holds one of its forgotten votes,
// because that candidate lacks the entry and a quorum has it.

// standing is how far a keeper's disk is trusted. It only rises within a run.
type standing byte

const (
	wiped     standing = iota // the disk has never held the whole record
	restarted                 // the disk may be old
	vouched                   // an operator says that it is not
	current                   // caught up since the start
)

// rejoinTicks spaces the rejoin entries for one keeper. It needs more than
// one if the first reaches it inside a snapshot.
const rejoinTicks = 20

// lateDisksMs is how long a leader waits for the disks that it may count, once others would do.
const lateDisksMs = 1000

// phantom is a voter that never answers; see forgetProgress.
const phantom = math.MaxUint64 - 2

// Vouch tells the node, on an operator's word, that its disk is the one it
// last wrote to. The keeper then counts in quorums until it stops.
func (n *Node) Vouch() error {
	if n.self.standing == wiped {
		return consensus.ErrEmptyDisk
	}
	n.self.standing, n.ending.sure = max(n.self.standing, vouched), true
	n.cfg.Logger.Warn("this disk is vouched for")
	return nil
}

func (n *Node) majority() int {
	return len(n.voters())/2 + 1
}

// coldQuorum is the size of a quorum that includes untrusted disks.
func (n *Node) coldQuorum() int {
	// A lone keeper has nobody to check its disk against. But a disk that
	// says so while the configuration names others may just be old.
	if len(n.voters()) == 1 && len(n.cfg.Members) > 1 {
		return 2
	}
	if n.mayHaveLeftPair() {
		return 3
	}
	voters := len(n.coldVoters())
	majority := voters/2 + 1
	return min(majority+1, voters) // guard: cold-quorum
}

// quorate applies the rule to the voters, each counted at the standing given.
func (n *Node) quorate(as func(*link) standing) bool {
	var trusted, disks int
	for _, id := range n.coldVoters() {
		s := as(n.link(id))
		if s > wiped {
			disks++
		}
		if s > restarted && n.isVoter(id) {
			trusted++
		}
	}
	return trusted >= n.majority() || disks > 0 && disks >= n.coldQuorum()
}

// countsAs discounts a keeper that restarted after this node campaigned.
// Otherwise a cold quorum could be pieced together from several rollbacks.
func (l *link) countsAs(s standing) standing {
	if s == restarted && !l.witness {
		return wiped
	}
	return s
}

// route stands between the network and Raft.
func (n *Node) route(from *link, message Message) {
	m, leading := message.raft, n.role == raft.StateLeader
	switch m.GetType() {
	case pb.MsgProp:
		if leading {
			n.holdRationed(from, &n.intake.small, copyName{}, m.GetEntries()...)
		}
	case pb.MsgReadIndex:
		if leading && n.self.standing == current {
			n.step(m)
		}
	case pb.MsgVote, pb.MsgPreVote:
		n.takeVoteRequest(m)
	case pb.MsgVoteResp, pb.MsgPreVoteResp:
		n.takeVote(from, message)
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if leading && m.GetTerm() == n.hard.GetTerm() {
			n.takeAnswer(from, message)
		} else {
			n.step(m)
		}
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		n.takeFromLeader(message)
	case pb.MsgTimeoutNow:
		if !n.mayBeTwoChangesBehind() {
			n.election.handover = message.signed
			n.step(m)
		}
	case pb.MsgReadIndexResp:
		n.step(m)
	}
}

func (n *Node) takeFromLeader(message Message) {
	switch m := message.raft; {
	case m.GetTerm() < n.hard.GetTerm():
		n.step(m) // Raft only tells it of the later term
	case m.GetType() == pb.MsgSnap:
		n.takeSnapshot(message)
	case m.GetType() == pb.MsgApp:
		n.election.hearLeader()
		n.takeAppend(message)
	default:
		n.election.hearLeader()
		n.following.conduct.offers.heartbeatTick = n.ticks
		m.Commit = n.provenCommit(message)
		n.step(m)
	}
}

// takeAnswer takes a keeper's answer to this leader.
func (n *Node) takeAnswer(from *link, message Message) {
	m, as := message.raft, message.standing
	from.answerTick = n.ticks
	switch {
	case m.GetType() == pb.MsgHeartbeatResp:
		if readsIn(m) > n.tenure.reads {
			return // Raft would panic if most said so
		}
		if as < vouched {
			m.Context = nil // it confirms no read; guard: skip-untrusted-read
		}
		n.step(m)
	case m.GetReject():
		n.step(m)
	case n.keepAck(from, message):
		from.acked = max(from.acked, m.GetIndex())
		index := m.GetIndex()
		if as < vouched {
			index = min(index, n.safeIndex()) // guard: cap-untrusted-ack
		}
		n.count(from, index) // guard: count-ack
		n.releaseAcks()
	}
}

func (n *Node) count(from *link, index uint64) {
	from.counted = max(from.counted, index)
	if n.role == raft.StateLeader {
		n.step(&pb.Message{
			Type: pb.MsgAppResp.Enum(), From: new(from.id), To: new(n.cfg.ID), Term: n.hard.Term, Index: &index,
		})
		n.drain()
	}
}

// releaseAcks tells Raft of untrusted acknowledgements as far as they can no
// longer cause a commit. Raft needs them to keep entries flowing.
func (n *Node) releaseAcks() {
	for _, l := range n.links {
		if l.counted < l.acked {
			if index := min(l.acked, n.safeIndex()); index > l.counted {
				n.count(l, index)
			}
		}
	}
}

// safeIndex is the last entry that is committed or held by a cold quorum.
func (n *Node) safeIndex() uint64 {
	safe := n.hard.GetCommit()
	for _, candidate := range n.links {
		if candidate.acked > safe && n.coldQuorumHolds(candidate.acked, (*link).countsAs) {
			safe = candidate.acked
		}
	}
	return safe
}

// coldQuorumHolds reports whether a cold quorum has acknowledged an entry.
func (n *Node) coldQuorumHolds(index uint64, countsAs func(*link, standing) standing) bool {
	return n.quorate(func(l *link) standing {
		if l.acked < index {
			return wiped
		}
		// It may have acknowledged before it was trusted.
		return min(countsAs(l, l.standing), restarted)
	})
}

// electionWouldUnblock reports whether the leader's oldest entry is stuck only
// because some of the disks that hold it came up after the leader campaigned.
// They count in the next term.
func (n *Node) electionWouldUnblock() bool {
	asWitness := func(_ *link, s standing) standing { return s }
	return n.lagMs() > lateDisksMs && n.coldQuorumHolds(n.intake.uncommitted[0].lastIndex, asWitness)
}

// forgetProgress makes a leader forget how much of the log a keeper holds.
// Raft never lowers that figure, but starts it afresh for a new member, so
// the keeper is removed and added again, on this node only. The phantom
// holds its place meanwhile, so that no step makes a quorum easier.
func (n *Node) forgetProgress(id uint64) {
	if n.role != raft.StateLeader || !n.isMember(id) {
		return
	}
	add := pb.ConfChangeAddLearnerNode
	if n.isVoter(id) {
		add = pb.ConfChangeAddNode
	}
	n.raft.ApplyConfChange(memberChange(pb.ConfChangeAddNode, phantom))
	n.raft.ApplyConfChange(memberChange(pb.ConfChangeRemoveNode, id))
	n.raft.ApplyConfChange(memberChange(add, id))
	n.raft.ApplyConfChange(memberChange(pb.ConfChangeRemoveNode, phantom))
}

// proposeRejoins logs a rejoin entry for each member that needs one.
func (n *Node) proposeRejoins() {
	for _, l := range n.links {
		if l.standing < current && n.ticks >= l.rejoinTick && n.live(l) && n.isMember(l.id) {
			l.rejoinTick = n.ticks + rejoinTicks
			n.append([]*pb.Entry{{Data: frame(formatRejoin, l.incarnation, nil)}})
		}
	}
}

func (n *Node) append(entries []*pb.Entry) {
	n.step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(n.cfg.ID), Entries: entries})
}

// rejoin acts on this run's own rejoin entry. A refilled disk is marked whole
// first, so that a keeper that has said it is caught up never restarts as wiped.
func (n *Node) rejoin() {
	if n.self.standing == wiped {
		n.queueWrite(Write{whole: true})
	} else {
		n.becomeCurrent()
	}
}

func (n *Node) becomeCurrent() {
	if n.self.standing < current {
		n.self.standing = current
		n.cfg.Logger.Info("caught up", "commit", n.hard.GetCommit())
		n.sendBeats()
	}
}
