package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
)

// In plain Raft the leader sends every entry to every follower, so its link
// carries four times the log while the others idle. Here a follower sends a copy
// of a large proposal to every keeper itself. The leader logs its copy, and its
// appends only name it. Each follower puts its own copy in the name's place
// before Raft sees the append, so Raft and the disks know nothing of this.
//
// A follower that lacks a copy cuts the append short there, which Raft repairs
// like a lost message, and for a while asks for that proposer's entries whole.
// See journal/log-speed.md.

const (
	// maxSmallBytes is the size of the largest proposal that simply goes through the leader.
	maxSmallBytes = 4 << 10
	// A follower keeps a copy until it is committed, within these limits.
	maxCopiedBytes = 256 << 20
	keepCopyTicks  = 30 * ticksASecond
	// An append waits up to waitTicks for its copies. It holds up all later ones.
	// Asking for them whole would fill a slow leader's link further, so it also waits for waitTrips to the leader and back.
	waitTicks = 8
	waitTrips = 5
	// wholeTicks is how long a follower that lacked a copy asks for that proposer's entries whole.
	wholeTicks = 2 * ticksASecond
	// A keeper that comes back has no copies from while it was away, nor from the backTicks that the others need to find it.
	backTicks = ticksASecond
	// A leader names copies among this many of its newest entries.
	maxNamedEntries = 1 << 14
)

// copyName is the run of the keeper that made a proposal, how many copies it had sent by then, and
// the hash of the leader's copy, since a faulty proposer may have sent others. The zero value names none.
type copyName struct {
	keeper, incarnation, number uint64
	hash                        digest
}

// keeperSet has a bit for each ID modulo 64. An ID that shares a bit only costs bandwidth.
type keeperSet uint64

func setOf(id uint64) keeperSet { return 1 << (id % 64) }

// proposalCopy is a large proposal as its proposer sent it.
type proposalCopy struct {
	number uint64
	data   []byte // an entry's, with any stamp
	hash   digest // of its payload
	tick   int64  // when it came
	term   uint64 // the term then
	index  uint64 // the entry that it last filled, or 0
}

// copies are what a node keeps of one keeper's large proposals.
type copies struct {
	kept []proposalCopy // in rising order
	// lastNumber is that of the last that came, kept or not.
	lastNumber uint64
	bytes      int
	// wholeUntilTick ends the time in which the node asks for this keeper's entries whole.
	wholeUntilTick int64
}

// filling is a follower's appends that wait for copies.
type filling struct {
	appends []waitingAppend // from one leader, in the order of their arrival
}

type waitingAppend struct {
	Message
	tick int64 // when it came
}

// namedEntry is an entry of the leader's term whose proposer sent everybody a copy.
type namedEntry struct {
	index uint64
	name  copyName
	tick  int64 // when it was appended
}

func isLarge(proposal *pb.Entry) bool { return len(proposal.GetData()) > maxSmallBytes }

// sendCopies offers a follower's large proposal. All keepers get the same bytes, encoded once.
func (n *Node) sendCopies(proposal *pb.Entry, hash digest) {
	c := proposalCopy{number: n.self.copies.lastNumber + 1, data: proposal.GetData(), hash: hash}
	m := n.address(n.leader, Message{kind: kindCopy, copy: c})
	m.encoded = m.encodeCopy()
	for _, l := range n.links {
		if l != n.self && n.isMember(l.id) && (n.live(l) || l.id == n.leader) {
			m.To = l.id
			n.out.Messages = append(n.out.Messages, m)
		}
	}
	n.keepCopy(n.self, c)
}

func (n *Node) takeCopy(from *link, c proposalCopy) {
	if n.role == raft.StateLeader {
		n.holdRationed(from, &n.intake.copied, copyName{from.id, from.incarnation, c.number, c.hash}, &pb.Entry{Data: c.data})
		return
	}
	n.keepCopy(from, c)
	n.stepFilled()
}

func (n *Node) keepCopy(from *link, c proposalCopy) {
	theirs := &from.copies
	if c.number <= theirs.lastNumber {
		return
	}
	c.tick, c.term = n.ticks, n.hard.GetTerm()
	theirs.lastNumber = c.number
	total := len(c.data)
	for _, l := range n.links {
		total += l.copies.bytes
	}
	if total <= maxCopiedBytes {
		theirs.kept = append(theirs.kept, c)
		theirs.bytes += len(c.data)
	}
}

// tickCopies drops the copies that are old or committed, and all before them,
// since a leader logs one keeper's copies in order.
func (n *Node) tickCopies() {
	for _, l := range n.links {
		theirs, done := &l.copies, 0
		for i, c := range theirs.kept {
			if c.index != 0 && c.index <= n.hard.GetCommit() || n.ticks-c.tick > keepCopyTicks {
				done = i + 1
			}
		}
		for _, c := range theirs.kept[:done] {
			theirs.bytes -= len(c.data)
		}
		theirs.kept = slices.Delete(theirs.kept, 0, done)
	}
	n.stepFilled()
}

// nameCopies returns a leader's entries for an append, with names in the place of those that the follower has copies of.
func (n *Node) nameCopies(entries []*pb.Entry, to *link) []*pb.Entry {
	entries = slices.Clone(entries)
	for i, e := range entries {
		named := n.intake.named[e.GetIndex()%maxNamedEntries]
		hasCopy := named.tick >= to.backTick+backTicks && to.wantsWhole&setOf(named.name.keeper) == 0
		if named.index == e.GetIndex() && hasCopy {
			entries[i] = &pb.Entry{Index: e.Index, Term: e.Term, Data: frameName(stampOfEntry(e), named.name)}
		}
	}
	return entries
}

func (n *Node) takeAppend(m Message) {
	f := &n.filling
	if len(f.appends) > 0 && m.raft.GetTerm() < f.appends[0].raft.GetTerm() {
		return
	}
	if len(f.appends) > 0 && m.raft.GetTerm() > f.appends[0].raft.GetTerm() {
		f.appends = nil
	}
	f.appends = append(f.appends, waitingAppend{m, n.ticks})
	n.stepFilled()
}

// forget drops the appends of a leader that has restarted, so that its next run gets no answer to them.
func (f *filling) forget(id uint64) {
	if len(f.appends) > 0 && f.appends[0].From == id {
		f.appends = nil
	}
}

// stepFilled gives Raft the appends that need wait no longer.
func (n *Node) stepFilled() {
	f := &n.filling
	for len(f.appends) > 0 {
		first := f.appends[0]
		filled, done := n.fill(first)
		if !done {
			return
		}
		f.appends[0] = waitingAppend{}
		f.appends = f.appends[1:]
		n.stepAppend(first.Message, filled)
		n.drain()
	}
}

// fill puts copies in the place of an append's names, and counts the entries before the first that it lacks.
// It is not done if that one is still on its way.
func (n *Node) fill(m waitingAppend) (filled int, done bool) {
	for i, e := range m.raft.GetEntries() {
		name, named := nameOf(e)
		if !named {
			continue
		}
		n.following.conduct.offers.largeExcusedTick = n.ticks // followers' large proposals wait in one queue
		if len(n.links) >= maxLinks && !n.hasLink(name.keeper) {
			return i, true
		}
		proposer := n.link(name.keeper)
		c := proposer.findCopy(name)
		if c == nil && n.ticks-m.tick < n.copyWaitTicks(m.From) && n.isComing(proposer, name) {
			return i, false
		}
		if c == nil || c.hash != name.hash {
			n.askForWholeEntries(proposer, m.From)
			return i, true
		}
		stamp := stampOfEntry(e)
		e.Data = c.data
		if c.index != 0 {
			e.Data = slices.Clone(c.data) // another entry has these bytes, perhaps with another stamp
		}
		c.index = e.GetIndex()
		setStamp(e, stamp)
	}
	return len(m.raft.GetEntries()), true
}

func (n *Node) copyWaitTicks(leader uint64) int64 {
	return max(waitTicks, waitTrips*n.link(leader).path.tripMs/consensus.TickInterval.Milliseconds())
}

func (l *link) findCopy(name copyName) *proposalCopy {
	byNumber := func(c proposalCopy, number uint64) int { return cmp.Compare(c.number, number) }
	at, found := slices.BinarySearchFunc(l.copies.kept, name.number, byNumber)
	if !found || l.incarnation != name.incarnation {
		return nil
	}
	return &l.copies.kept[at]
}

// isComing reports whether a copy is worth waiting for.
func (n *Node) isComing(proposer *link, name copyName) bool {
	theirs := &proposer.copies
	due := proposer.incarnation == name.incarnation && name.number > theirs.lastNumber
	return due && n.ticks >= theirs.wholeUntilTick
}

// wantsWhole returns the keepers whose copies this one has lately lacked.
func (n *Node) wantsWhole() (set keeperSet) {
	for _, l := range n.links {
		if n.ticks < l.copies.wholeUntilTick {
			set |= setOf(l.id)
		}
	}
	return set
}

func (n *Node) askForWholeEntries(proposer *link, leader uint64) {
	asked := n.ticks < proposer.copies.wholeUntilTick
	proposer.copies.wholeUntilTick = n.ticks + wholeTicks
	if !asked {
		n.cfg.Logger.Debug("lacks a copy of a proposal, and asks the leader for whole entries", "proposer", proposer.id)
		n.sendBeat(n.link(leader))
	}
}
