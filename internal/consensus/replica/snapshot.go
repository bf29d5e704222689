package replica

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// snapshotTicks is how long a leader waits for news of a snapshot it sent.
const snapshotTicks = 30

type snapshots struct {
	installing int   // received snapshots being prepared or written
	failure    error // why the last transfer failed

	// A compaction that waits for its entry to be reported as applied.
	index uint64
	state []byte
}

// Transfer is a snapshot that the Machine must prepare for.
type Transfer struct {
	message *pb.Message
}

// Run calls the machine's Prepare. It may run beside the Node.
func (t *Transfer) Run(ctx context.Context, machine Machine) error {
	snapshot := t.message.GetSnapshot()
	_, state, err := decodeSnapshot(snapshot.GetData())
	if err != nil {
		return err
	}
	return machine.Prepare(ctx, t.message.GetFrom(), state)
}

// Transferred reports the result of a Transfer's Run.
func (n *Node) Transferred(t *Transfer, err error) {
	n.input(func() {
		n.snapshots.installing--
		n.snapshots.failure = err
		if err != nil {
			n.cfg.Logger.Warn("could not copy the history behind a snapshot", "from", t.message.GetFrom(), "reason", err)
			return
		}
		n.step(t.message)
	})
}

func (n *Node) takeSnapshot(m *pb.Message) {
	meta := pb.EnsureSnapshot(m.GetSnapshot()).GetMetadata()
	// Raft refuses a snapshot from before this keeper joined, and the next is
	// an epoch away. A learner counts in nothing, so it may be one early.
	if conf := meta.GetConfState(); !slices.Contains(conf.Voters, n.cfg.ID) && !slices.Contains(conf.Learners, n.cfg.ID) {
		conf.Learners = append(conf.Learners, n.cfg.ID)
	}
	switch {
	case m.GetTerm() < n.hard.GetTerm() || meta.GetIndex() <= max(n.hard.GetCommit(), bootstrapIndex):
		n.step(m)
	case n.snapshots.installing == 0:
		n.snapshots.installing++
		n.out.Transfer = &Transfer{m}
		n.cfg.Logger.Info("receiving a snapshot", "from", m.GetFrom(), "index", meta.GetIndex())
	}
}

func (n *Node) acceptSnapshot(s *pb.Snapshot) {
	n.snapshots.installing++
	n.resetMembers(s)
	n.stamp = max(n.stamp, stampOf(s))
}

// stampOf returns the stamp of another keeper's snapshot, whose format DecodeMessage has checked.
func stampOf(s *pb.Snapshot) int64 { return int64(word(s.GetData()[1:], 0)) }

// retrySnapshots gives up on snapshots of which there is no news, so that
// Raft sends them again. One that no later probe has passed is still on its way, however slow the link.
func (n *Node) retrySnapshots() {
	for _, l := range n.links {
		switch {
		case l.resendTick == 0:
		case l.path.passedTick <= l.snapshotTick:
			l.resendTick = max(l.resendTick, n.ticks+snapshotTicks)
		case n.ticks >= l.resendTick:
			l.resendTick = 0
			n.raft.ReportSnapshot(l.id, raft.SnapshotFailure)
		}
	}
}

// Compact replaces the entries up to index with the Machine's state after
// that entry, as soon as the entry has been reported as applied.
func (n *Node) Compact(index uint64, state []byte) {
	n.input(func() {
		if index > n.snapshots.index {
			n.snapshots.index, n.snapshots.state = index, state
			n.compactIfApplied()
		}
	})
}

func (n *Node) compactIfApplied() {
	index := n.snapshots.index
	if index == 0 || index > n.applied {
		return
	}
	state := n.snapshots.state
	n.snapshots.index, n.snapshots.state = 0, nil
	if index <= n.members[0].index {
		return // a later snapshot has overtaken it
	}
	term, err := n.cfg.Log.Term(index)
	if err != nil {
		n.err = err
		return
	}
	snapshot := newSnapshot(index, term, n.trimMembers(index), frame(formatSnapshot, uint64(n.stamp), state))
	n.queueWrite(Write{compact: snapshot, through: n.neededBy(index)})
}

// neededBy lowers a compaction index so that a follower that is just behind
// is spared a snapshot.
func (n *Node) neededBy(index uint64) uint64 {
	if n.role != raft.StateLeader {
		return index
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateReplicate && n.live(n.link(id)) && n.sound(n.link(id)) {
			index = min(index, progress.Match)
		}
	})
	return index
}
