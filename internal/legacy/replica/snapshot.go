package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"kestrelgrid.example/assay/internal/consensus"
)

// snapshotTicks is how long a leader waits for news of a snapshot it sent.
const snapshotTicks = 30

var errNoCosigner = errors.New("no second keeper has signed the leader's snapshot")

type snapshots struct {
	installing int   // received snapshots being prepared or written
	failure    error // why the last transfer failed
	// unsigned is a received snapshot that waits for a beat with a second signature.
	unsigned *Message
	// vouchedFor is the hash of one that the operator has named.
	vouchedFor []byte

	// A compaction that waits for its entry to be reported as applied, and then for a second signature.
	index uint64
	state []byte
	// signed is this node's signature of its latest snapshot, stored or not.
	signed signed
}

// Transfer is a snapshot that the Machine must prepare for.
type Transfer struct {
	message *pb.Message
}

// Run calls the machine's Prepare. It may run beside the Node.
func (t *Transfer) Run(ctx context.Context, machine consensus.Machine) error {
	snapshot := t.message.GetSnapshot()
	body, err := decodeSnapshot(snapshot.GetData())
	if err != nil {
		return err
	}
	return machine.Prepare(ctx, t.message.GetFrom(), body.state)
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
		// Raft keeps a log that has the snapshot's index and term, and commits it.
		snapshot := t.message.GetSnapshot()
		ours, held := n.chain.at(snapshot.GetMetadata().GetIndex())
		if !held || ours.term != snapshot.GetMetadata().GetTerm() || ours.hash == bodyOf(snapshot).hash {
			n.step(t.message)
		}
	})
}

func (n *Node) takeSnapshot(message Message) {
	m := message.raft
	n.snapshots.unsigned = nil
	meta := pb.EnsureSnapshot(m.GetSnapshot()).GetMetadata()
	// Raft refuses a snapshot from before this keeper joined, and the next is
	// an epoch away. A learner counts in nothing, so it may be one early.
	if conf := meta.GetConfState(); !slices.Contains(conf.Voters, n.cfg.ID) && !slices.Contains(conf.Learners, n.cfg.ID) {
		conf.Learners = append(conf.Learners, n.cfg.ID)
	}
	if meta.GetIndex() <= n.hard.GetCommit() {
		n.step(m)
		return
	}
	switch doubt := n.doubtSnapshot(m, message.payloads[0]); {
	case doubt != nil:
		n.snapshots.unsigned, n.snapshots.failure = &message, doubt
	case meta.GetIndex() == bootstrapIndex:
		n.step(m)
	case n.snapshots.installing == 0:
		n.snapshots.installing++
		n.out.Transfer = &Transfer{m}
		n.cfg.Logger.Info("receiving a snapshot", "from", m.GetFrom(), "index", meta.GetIndex())
	}
}

// retakeSnapshot tries a waiting snapshot again, while the run of the keeper that sent it still leads.
func (n *Node) retakeSnapshot() {
	m := n.snapshots.unsigned
	n.snapshots.unsigned = nil
	if m != nil && m.raft.GetTerm() == n.hard.GetTerm() && m.sender == n.link(m.From).incarnation {
		n.snapshots.failure = nil
		n.takeSnapshot(*m)
	}
}

// doubtSnapshot returns why a snapshot cannot be believed yet, if so.
func (n *Node) doubtSnapshot(m *pb.Message, hash digest) error {
	body := bodyOf(m.GetSnapshot())
	_, cosigned := n.findCosigner(m.GetFrom(), hash, body.signatures)
	isOld := body.hash == digest{}
	switch {
	case cosigned || n.isSoleVoter(m.GetFrom()):
	case !isOld:
		return errNoCosigner
	default:
		if err := n.checkOldSnapshot(m.GetFrom(), hash); err != nil {
			return err
		}
	}
	if isOld && !n.isBelievable(body.stamp) { // no signature covers that stamp
		return errors.New("the leader's snapshot is stamped in the future")
	}
	return nil
}

// checkOldSnapshot lets the operator's word stand in for the second signature that releases before the chain did not store, if this
// keeper's whole log is from that time too and no third keeper knows more. While any is not heard, that word must name the snapshot.
func (n *Node) checkOldSnapshot(sender uint64, hash digest) error {
	end, _ := n.chain.at(n.chain.last())
	knowsMore := func(l *link) bool { return l.id != sender && n.live(l) && l.report.snapshot.index > n.hard.GetCommit() }
	if n.self.standing != vouched || end.isChained() || slices.ContainsFunc(n.links, knowsMore) {
		return errNoCosigner
	}
	absent := slices.DeleteFunc(union(n.voters(), n.cfg.Members), func(id uint64) bool {
		l := n.link(id)
		return l == n.self || id == sender || n.live(l) && n.time.Heard(id)
	})
	if len(absent) > 0 && !bytes.Equal(hash[:], n.snapshots.vouchedFor) {
		return fmt.Errorf("%w; start keepers %v, or if they are lost, vouch with --snapshot %x", errNoCosigner, absent, hash)
	}
	return nil
}

// VouchForSnapshot gives the operator's word for the snapshot whose hash the status shows.
func (n *Node) VouchForSnapshot(hash []byte) { n.snapshots.vouchedFor = hash }

func (n *Node) acceptSnapshot(s *pb.Snapshot) {
	n.snapshots.installing++
	n.resetMembers(s)
	n.startChain(s)
	n.stamp = max(n.stamp, bodyOf(s).stamp)
}

func (n *Node) startChain(s *pb.Snapshot) {
	n.chain = newChain(s.GetMetadata(), bodyOf(s))
	n.signSnapshot(s.GetMetadata(), bodyOf(s))
}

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
// that entry, as soon as the entry has been reported as applied and another keeper has the same state.
func (n *Node) Compact(index uint64, state []byte) {
	n.input(func() {
		if index > n.snapshots.index {
			n.snapshots.index, n.snapshots.state = index, state
			n.compactIfSigned()
		}
	})
}

func (n *Node) compactIfSigned() {
	s := &n.snapshots
	index := s.index
	if index == 0 || index > n.applied {
		return
	}
	if index <= n.members[0].index {
		s.index, s.state = 0, nil // a later snapshot has overtaken it
		return
	}
	if last := n.ending.last; last != nil && last.Index == index {
		last.State = s.state
		s.index, s.state = 0, nil
		return
	}
	at, _ := n.chain.at(index)
	snapshot := newSnapshot(index, at.term, n.membersAt(index), nil)
	body := snapshotBody{stamp: at.stamp, hash: at.hash, state: s.state}
	if s.signed.index != index {
		n.signSnapshot(snapshot.GetMetadata(), body)
		n.sendBeats()
	}
	body.signatures = []signed{s.signed}
	if second, found := n.findCosigner(n.cfg.ID, s.signed.hash, nil); found {
		body.signatures = append(body.signatures, second)
	} else if len(n.voters()) > 1 {
		return
	}
	s.index, s.state = 0, nil
	snapshot.Data = body.encode()
	through := n.neededBy(index)
	n.trimMembers(index)
	n.chain.dropBefore(through)
	n.queueWrite(Write{compact: snapshot, through: through})
}

// neededBy lowers a compaction index so that a follower that is just behind
// is spared a snapshot. One that has not reached the previous snapshot would keep the log growing for ever.
func (n *Node) neededBy(index uint64) uint64 {
	if n.role != raft.StateLeader {
		return index
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		justBehind := progress.State == tracker.StateReplicate && progress.Match >= n.members[0].index
		if justBehind && n.live(n.link(id)) && n.sound(n.link(id)) {
			index = min(index, progress.Match)
		}
	})
	return index
}
