package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// maxLagMs is how far stamping may run ahead of committing, beyond one round
	// trip. The rules read a gap between stamps as an outage, so a leader that
	// cannot commit must not go on stamping as if the record were up.
	maxLagMs = 500
	// maxHeldBytes bounds the proposals that wait for a stamp. More are dropped.
	maxHeldBytes = 128 << 20
)

// intake is a leader's proposals on their way to being committed.
type intake struct {
	held        [][]*pb.Entry // not stamped yet
	heldBytes   int
	uncommitted []appended // oldest first
}

type appended struct {
	lastIndex uint64
	monoMs    int64
}

func sizeOf(entries []*pb.Entry) (size int) {
	for _, e := range entries {
		size += len(e.GetData())
	}
	return size
}

// hold keeps proposals until they can be stamped. Those who made the ones that it drops propose them again.
func (n *Node) hold(proposals []*pb.Entry) {
	in, size := &n.intake, sizeOf(proposals)
	if in.heldBytes+size > maxHeldBytes {
		n.cfg.Logger.Warn("dropped proposals", "count", len(proposals), "reason", ErrOverloaded)
	} else if size > 0 {
		in.held, in.heldBytes = append(in.held, proposals), in.heldBytes+size
	}
}

func (n *Node) noteAppended(last *pb.Entry) {
	_, mono := n.cfg.Clock()
	n.intake.uncommitted = append(n.intake.uncommitted, appended{last.GetIndex(), mono})
}

// lagMs is how much longer than a round trip the leader's oldest entry has been uncommitted.
func (n *Node) lagMs() int64 {
	in := &n.intake
	for len(in.uncommitted) > 0 && in.uncommitted[0].lastIndex <= n.hard.GetCommit() {
		in.uncommitted = in.uncommitted[1:]
	}
	if len(in.uncommitted) == 0 {
		return 0
	}
	_, mono := n.cfg.Clock()
	return mono - in.uncommitted[0].monoMs - n.time.tripMs
}

// stampHeld appends the held proposals, if commits keep up and the time is agreed.
func (n *Node) stampHeld() {
	in := &n.intake
	for n.lagMs() <= maxLagMs && len(in.held) > 0 {
		now, agreed := n.readClocks()
		if !agreed {
			return
		}
		proposals := in.held[0]
		in.held[0], in.held, in.heldBytes = nil, in.held[1:], in.heldBytes-sizeOf(proposals)
		for _, p := range proposals {
			setStamp(p, max(now, n.stamp))
		}
		n.append(proposals)
		n.drain()
	}
}
