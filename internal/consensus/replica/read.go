package replica

import (
	"cmp"
	"encoding/binary"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	readRetryTicks = 4  // an unanswered round is repeated after this long
	readFailTicks  = 40 // and given up after this long
)

// reads numbers the rounds in which the leader is asked for its commit index.
// The answer to a round serves every earlier one, so reads share rounds and a
// lost round needs no bookkeeping.
type reads struct {
	wanted, asked, answered uint64
	done, failed            uint64
	askedTick               int64
	waitingTick             int64 // since when a round has waited in vain
	unapplied               []answer
}

type answer struct{ round, index uint64 }

// Read starts a quorum read and returns its number. Once Output.ReadsDone
// reaches it, all that was committed before the call is applied here.
func (n *Node) Read() (uint64, error) {
	if n.self.standing < current {
		return 0, ErrRecovering
	}
	if n.leader == raft.None {
		return 0, ErrNoLeader
	}
	r := &n.reads
	idle := r.wanted <= max(r.answered, r.failed)
	r.wanted = r.asked + 1
	if idle {
		r.waitingTick = n.ticks
		n.input(n.askRound)
	}
	return r.wanted, nil
}

func (n *Node) askRound() {
	r := &n.reads
	r.asked++
	r.askedTick = n.ticks
	// The leader answers whichever run of this keeper it knows by then.
	n.raft.ReadIndex(appendWords(nil, n.self.incarnation, r.asked))
}

func (n *Node) tickReads() {
	r := &n.reads
	switch {
	case r.wanted <= max(r.answered, r.failed):
	case n.ticks-r.waitingTick > readFailTicks:
		n.restartReads()
	case r.wanted > r.asked || n.ticks-r.askedTick >= readRetryTicks:
		n.askRound()
	}
}

// restartReads fails every read that is not done.
func (n *Node) restartReads() {
	r := &n.reads
	r.asked = max(r.asked, r.wanted)
	r.failed, r.unapplied = r.asked, nil
}

func (n *Node) confirmRead(state raft.ReadState) {
	r := &n.reads
	round := word(state.RequestCtx, 1)
	if word(state.RequestCtx, 0) != n.self.incarnation || round <= max(r.answered, r.failed) || round > r.asked {
		return
	}
	r.answered, r.waitingTick = round, n.ticks
	// This answer serves the earlier rounds too, so a false index holds up no later read.
	for len(r.unapplied) > 0 && r.unapplied[len(r.unapplied)-1].index > state.Index {
		r.unapplied = r.unapplied[:len(r.unapplied)-1]
	}
	r.unapplied = append(r.unapplied, answer{round, state.Index})
	n.finishReads()
	if len(r.unapplied) > maxUnappliedRounds {
		n.restartReads()
	} else if r.wanted > r.asked {
		n.askRound()
	}
}

// canSpareHeartbeat reports whether a leader may leave a follower out of a heartbeat, and otherwise notes that it has had one.
// Raft sends all of them one for each read, but the nearest majority confirms it as soon. The rest get one in each tick, so a
// follower that falls silent holds a read up until the next regular heartbeat at most. See journal/thin-links.md.
func (n *Node) canSpareHeartbeat(to *link) bool {
	if to.heartbeatTick != n.ticks {
		to.heartbeatTick = n.ticks
		return false
	}
	confirming := 1
	for _, l := range n.links {
		answers := l != n.self && n.isVoter(l.id) && l.standing == current && n.ticks-l.answerTick <= 1
		if answers && cmp.Or(cmp.Compare(l.clock.tripMs, to.clock.tripMs), cmp.Compare(l.id, to.id)) < 0 {
			confirming++
		}
	}
	return confirming >= n.majority()
}

// readsIn returns Raft's count of reads from a heartbeat, or from an answer to one.
func readsIn(m *pb.Message) uint64 {
	if len(m.GetContext()) == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(m.GetContext())
}

// maxUnappliedRounds bounds the answers that wait for a stalled Machine.
const maxUnappliedRounds = 1 << 16

func (n *Node) finishReads() {
	r := &n.reads
	for len(r.unapplied) > 0 && r.unapplied[0].index <= n.applied { // guard: read-applied
		r.done, r.unapplied = r.unapplied[0].round, r.unapplied[1:]
	}
}
