package replica

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
)

const (
	// maxHeldBytes bounds the proposals that wait for a stamp. More are dropped.
	maxHeldBytes = 256 << 20

	// A backlog may have as many bytes stamped and uncommitted as it had committed in the
	// last windowMs and one round trip, and at least minWindowBytes. So most of a burst waits
	// before the log, where a small proposal can pass it, and stamps keep flowing.
	windowMs       = 200
	minWindowBytes = 4 << 20
)

// intake is a leader's proposals on their way to being committed.
type intake struct {
	// Large proposals are the leader's own, which wait for its link, or copied by a follower. Neither waits behind the other.
	small, own, copied backlog
	heldBytes          int
	// stamping is set while Raft is given proposals.
	stamping held
	// Oldest first. The committed ones are those that still count for the windows.
	uncommitted, committed []span
	// named has entries by their index, modulo maxNamedEntries.
	named map[uint64]namedEntry
}

// backlog is one sort of proposal.
type backlog struct {
	held                             []held // not stamped yet, oldest first
	uncommittedBytes, committedBytes int
}

// held is some small proposals, or a large one.
type held struct {
	entries []*pb.Entry
	name    copyName
	backlog *backlog
}

// span is entries that were appended together.
type span struct {
	lastIndex uint64
	monoMs    int64 // when they were appended, or committed
	backlog   *backlog
	bytes     int
	entries   []*pb.Entry
}

func sizeOf(entries []*pb.Entry) (size int) {
	for _, e := range entries {
		size += len(e.GetData())
	}
	return size
}

// hold keeps proposals until they can be stamped. Those who made the ones that it drops propose them again.
func (n *Node) hold(b *backlog, name copyName, proposals ...*pb.Entry) {
	in, size := &n.intake, sizeOf(proposals)
	if in.heldBytes+size > maxHeldBytes {
		n.cfg.Logger.Warn("dropped proposals", "count", len(proposals), "reason", consensus.ErrOverloaded)
	} else if size > 0 {
		b.held = append(b.held, held{proposals, name, b})
		in.heldBytes += size
	}
}

// holdOwn takes the leader's own proposals, but for repeats of large ones that are not committed yet.
func (n *Node) holdOwn(proposals []*pb.Entry) {
	in := &n.intake
	var small []*pb.Entry
	for _, p := range proposals {
		switch {
		case !isLarge(p):
			small = append(small, p)
		case !n.isUnderWay(p):
			n.hold(&in.own, copyName{}, p)
		}
	}
	n.hold(&in.small, copyName{}, small...)
}

func (n *Node) isUnderWay(proposal *pb.Entry) bool {
	in := &n.intake
	same := func(e *pb.Entry) bool { return bytes.Equal(e.GetData()[prefixSize:], proposal.GetData()[prefixSize:]) }
	isHeld := func(h held) bool { return slices.ContainsFunc(h.entries, same) }
	isLogged := func(s span) bool {
		return s.backlog == &in.own && s.lastIndex > n.hard.GetCommit() && slices.ContainsFunc(s.entries, same)
	}
	return slices.ContainsFunc(in.own.held, isHeld) || slices.ContainsFunc(in.uncommitted, isLogged)
}

// noteAppended comes before the appends that carry an entry to the followers.
func (n *Node) noteAppended(last *pb.Entry) {
	in := &n.intake
	_, mono := n.cfg.Clock()
	s := span{last.GetIndex(), mono, cmp.Or(in.stamping.backlog, &in.small), sizeOf(in.stamping.entries), in.stamping.entries}
	s.backlog.uncommittedBytes += s.bytes
	in.uncommitted = append(in.uncommitted, s)
	if name := in.stamping.name; name != (copyName{}) {
		in.named[s.lastIndex%maxNamedEntries] = namedEntry{s.lastIndex, name, n.ticks}
	}
	in.stamping = held{}
}

// noteCommitted brings the leader's spans up to date.
func (n *Node) noteCommitted(monoMs int64) {
	in := &n.intake
	for len(in.uncommitted) > 0 && in.uncommitted[0].lastIndex <= n.hard.GetCommit() {
		s := in.uncommitted[0]
		s.monoMs = monoMs
		s.backlog.uncommittedBytes -= s.bytes
		s.backlog.committedBytes += s.bytes
		in.uncommitted, in.committed = in.uncommitted[1:], append(in.committed, s)
	}
	for len(in.committed) > 0 && monoMs-in.committed[0].monoMs > windowMs+n.tripMs {
		s := in.committed[0]
		s.backlog.committedBytes -= s.bytes
		in.committed = in.committed[1:]
	}
}

// lagMs is how much longer than a round trip the leader's oldest entry has been uncommitted.
func (n *Node) lagMs() int64 {
	_, mono := n.cfg.Clock()
	n.noteCommitted(mono)
	if len(n.intake.uncommitted) == 0 {
		return 0
	}
	return mono - n.intake.uncommitted[0].monoMs - n.tripMs
}

// nextBacklog returns one whose first proposals may be stamped now, or nil.
func (in *intake) nextBacklog() *backlog {
	for _, b := range []*backlog{&in.small, &in.own, &in.copied} {
		if len(b.held) > 0 && b.uncommittedBytes < max(b.committedBytes, minWindowBytes) {
			return b
		}
	}
	return nil
}

// stampHeld appends the held proposals, as far as their windows have room, if the time is agreed.
func (n *Node) stampHeld() {
	in := &n.intake
	_, mono := n.cfg.Clock()
	n.noteCommitted(mono)
	for in.nextBacklog() != nil {
		now, agreed := n.time.Read()
		if !agreed || n.ticks-n.election.ledSince <= liveTicks && n.time.MayLearnCount() {
			return
		}
		stamp, first := n.time.NextStamp(now)
		if first {
			n.sendBeats()
		}
		b := in.nextBacklog()
		next := b.held[0]
		b.held[0] = held{}
		b.held = b.held[1:]
		in.heldBytes -= sizeOf(next.entries)
		for _, p := range next.entries {
			setStamp(p, stamp)
		}
		in.stamping = next
		n.append(next.entries)
		n.drain()
		in.stamping = held{} // Raft may have refused them
	}
}
