package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
)

// maxLinks bounds the keepers that a faulty leader can make a node keep track of.
const maxLinks = 4 * consensus.MaxMembers

// link is what a node knows of one run of one keeper, itself included.
type link struct {
	id         uint64
	reputation reputation
	// incarnation is a random name for the run, or zero if none is known.
	incarnation uint64
	standing    standing
	heardTick   int64
	// backTick is when it was first heard from, or heard again after it had not been live.
	backTick int64
	// witness is true if this run was known when the node last campaigned.
	witness  bool
	path     path
	progress peerProgress
	copies   copies
	// wantsWhole has the keepers whose copies it asks the leader not to name.
	wantsWhole keeperSet
	report     report
	history    history
	inquiry    inquiry
	// attestedVoters are those of the last attestation that this run gave.
	attestedVoters []uint64
	// installing is set while it says that it is busy with a snapshot.
	installing bool

	// On a candidate.
	granted  bool
	grantsAs standing

	// stoodWith is where its log ended when it last asked for a vote.
	stoodWith point

	// On a leader, for its term.
	answerTick    int64
	acked         uint64 // the highest entry acknowledged
	counted       uint64 // how much of that Raft has been told
	rejoinTick    int64  // no rejoin entry is proposed before this tick
	snapshotTick  int64  // when the last snapshot was sent
	resendTick    int64  // no snapshot is given up before this tick
	offerTick     int64  // after an offer of the lead to it, no other is made before this tick
	heartbeatTick int64  // when it was last sent a heartbeat
	lastAppend    sentAppend
}

func (n *Node) link(id uint64) *link {
	i, found := slices.BinarySearchFunc(n.links, id, func(l *link, id uint64) int { return cmp.Compare(l.id, id) })
	if !found {
		n.links = slices.Insert(n.links, i, &link{id: id})
	}
	return n.links[i]
}

func (n *Node) hasLink(id uint64) bool {
	return slices.ContainsFunc(n.links, func(l *link) bool { return l.id == id })
}

func (n *Node) live(l *link) bool {
	return l.incarnation != 0 && n.ticks-l.heardTick <= liveTicks
}

// hear notes who sent a message. Incarnations have no order, so a late
// message from an earlier run also counts as a restart. That is safe, and
// the next message from the live run undoes it.
func (n *Node) hear(from *link, m Message) {
	if !n.live(from) {
		from.backTick = n.ticks
	}
	if from.incarnation != m.sender {
		*from = link{id: from.id, reputation: from.reputation, incarnation: m.sender, backTick: n.ticks, path: newPath(n.ticks)}
		n.time.Forget(from.id)
		n.forgetProgress(from.id) // guard: forget-restarted-follower
		n.filling.forget(from.id)
		if from.id == n.leader {
			n.loseLeader()
		}
		n.sendBeat(from)
	} else {
		n.noteSilence(from)
	}
	from.standing = max(from.standing, m.standing)
	from.heardTick = n.ticks
	if !m.Urgent() {
		n.Arriving(from.id)
	}
}

func (n *Node) address(to uint64, m Message) Message {
	m.From, m.sender, m.standing = n.cfg.ID, n.self.incarnation, n.self.standing
	m.To, m.receiver = to, n.link(to).incarnation
	return m
}

func (n *Node) send(to uint64, m Message) {
	n.out.Messages = append(n.out.Messages, n.address(to, m))
}

func (n *Node) sendRaft(m *pb.Message) {
	if m.GetTo() == phantom || m.GetType() == pb.MsgApp && m.GetIndex() < n.chain.base {
		return
	}
	to := n.link(m.GetTo())
	if m.GetType() == pb.MsgSnap {
		to.snapshotTick, to.resendTick = n.ticks, n.ticks+snapshotTicks
	}
	if m.GetType() == pb.MsgHeartbeat {
		n.tenure.reads = max(n.tenure.reads, readsIn(m))
	}
	switch {
	case to.incarnation == 0:
	case m.GetType() == pb.MsgHeartbeat && n.canSpareHeartbeat(to):
	case m.GetType() == pb.MsgApp:
		for _, a := range n.withoutRepeats(m, to) {
			a.Entries = n.nameCopies(a.GetEntries(), to)
			n.send(to.id, n.withProof(a))
		}
	default:
		n.send(to.id, n.withProof(m))
	}
}

// peers returns the other members, and any further keepers that are live. An empty disk names no members, so the configuration does.
func (n *Node) peers() []*link {
	named := func(id uint64) bool {
		return n.isMember(id) || len(n.voters()) == 0 && slices.Contains(n.cfg.Members, id)
	}
	return slices.DeleteFunc(slices.Clone(n.links), func(l *link) bool { return l == n.self || !named(l.id) && !n.live(l) })
}

func (n *Node) sendBeats() {
	for _, l := range n.peers() {
		n.sendBeat(l)
	}
}

func (n *Node) sendProbes() {
	for _, l := range n.peers() {
		n.send(l.id, Message{kind: kindProbe, probeTick: n.ticks, echoTick: l.path.probeTick})
	}
}

func (n *Node) sendBeat(to *link) {
	t := n.time.BeatFor(to.id)
	n.send(to.id, Message{kind: kindBeat, beat: beat{
		wallMs: t.WallMs, recordMs: t.RecordMs, sentMs: t.SentMs, echoMs: t.EchoMs, installing: n.snapshots.installing > 0,
		pace: n.pace(), wantsWhole: n.wantsWhole(), receives: n.receives(to), count: t.Count, probeTick: to.path.probeTick,
		ceilingMs: t.CeilingMs, report: n.reportTo(to), lacksAttestation: n.lacksAttestation(to),
	}})
}

func (n *Node) takeBeat(from *link, b beat) {
	_, mono := n.cfg.Clock()
	first := n.time.Take(from.id, b.clocks(), n.isSoleVoter(from.id))
	from.path.take(b, n.ticks, mono)
	n.takeReport(from, b.report)
	n.showAttestations(from, b)
	from.progress.pace, from.progress.toldMs = b.pace, b.echoMs
	from.wantsWhole = b.wantsWhole
	from.installing = b.installing
	if first {
		n.sendBeat(from) // so that clocks can be read before the first election ends
	}
	if b.installing && n.role == raft.StateLeader {
		from.resendTick = max(from.resendTick, n.ticks+snapshotTicks)
	}
}
