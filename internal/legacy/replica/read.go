package replica

import (
	"cmp"
	"encoding/binary"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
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
	leaders                 answers
}

type answer struct{ round, index uint64 }

// answers are one keeper's, until what they name is applied here.
type answers struct {
	unapplied []answer
	done      uint64
}

// add takes the answer to a later round. It serves the earlier ones too, so a false index holds up no later read.
func (all *answers) add(a answer) {
	for len(all.unapplied) > 0 && all.unapplied[len(all.unapplied)-1].index >= a.index {
		all.unapplied = all.unapplied[:len(all.unapplied)-1]
	}
	all.unapplied = append(all.unapplied, a)
}

// doneAt returns the last round whose answer is applied.
func (all *answers) doneAt(applied uint64) uint64 {
	for len(all.unapplied) > 0 && all.unapplied[0].index <= applied { // guard: read-applied
		all.done, all.unapplied = all.unapplied[0].round, all.unapplied[1:]
	}
	return all.done
}

// Read starts a quorum read and returns its number. Once Output.ReadsDone
// reaches it, all that was committed before the call is applied here.
func (n *Node) Read() (uint64, error) {
	if n.self.standing < current {
		return 0, consensus.ErrRecovering
	}
	if n.leader == raft.None {
		return 0, consensus.ErrNoLeader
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
	n.inquire()
}

func (n *Node) tickReads() {
	n.finishReads()
	n.inquire()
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
	r.failed, r.leaders = r.asked, answers{}
	for _, l := range n.links {
		l.inquiry = inquiry{}
	}
}

func (n *Node) confirmRead(state raft.ReadState) {
	r := &n.reads
	round := word(state.RequestCtx, 1)
	if word(state.RequestCtx, 0) != n.self.incarnation || round <= max(r.answered, r.failed) || round > r.asked {
		return
	}
	r.answered, r.waitingTick = round, n.ticks
	r.leaders.add(answer{round, state.Index})
	n.finishReads()
	if round-max(r.done, r.failed) > maxUnappliedRounds {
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
		if answers && cmp.Or(cmp.Compare(n.tripTo(l), n.tripTo(to)), cmp.Compare(l.id, to.id)) < 0 {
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
	if round := r.leaders.doneAt(n.applied); round > r.done {
		r.done = max(r.done, min(round, n.confirmedRound()))
	}
}
