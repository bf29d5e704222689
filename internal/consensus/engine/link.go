package engine

import (
	"cmp"
	"slices"

	"kestrelgrid.example/assay/internal/consensus/voting"
)

// liveTicks is how long a keeper counts as live after it was heard.
const liveTicks = second

// link is what a node knows of one run of one keeper, itself included.
type link struct {
	id uint64
	reputation
	// run is zero if none is known.
	run      uint64
	standing Standing
	// arrivingTick is when part of a long message last came, or zero.
	heardTick, arrivingTick int64
	// hitchTick is when the run began, a beat last came late or said that its keeper could not stamp, or when a view that it led last stalled.
	hitchTick int64
	// tripMs is the round trip that its last beat showed.
	tripMs int64
	// beat is the latest that was made for this node's run.
	beat Beat
	// runs is the hash of the beat's list, or zero if that lacks this node's run.
	runs voting.Digest

	// Its latest complaint and leave in this generation, and the lock behind that leave. They are nil if it has none.
	complaint, leave *voting.Checked
	lock             *voting.Certified
	// No offers are sent to it again before resendTick.
	resendTick int64
	inquiry    inquiry
	// holds has the large items that it last said it had in its pool. It lacked the entry lacksThrough when that was committed.
	holds        map[voting.Digest]bool
	lacksThrough uint64
}

// reputation is what a node remembers of another keeper, whichever run of it.
type reputation struct {
	// These are its rations of the log: as a proposer, for what this node passes on for it, and as a leader.
	submitted, passedOn, offered ration
	// served is its ration of answers, and closed of closing blocks.
	served, closed allowance
	// What it has in the pool.
	pending load
	// It gets no snapshot before snapshotTick, and causes no warning before that text's tick in warnTicks.
	snapshotTick int64
	warnTicks    map[string]int64
	// It has let a snapshot drip until that was given up. This is remembered until overranUntil.
	overranUntil int64
	// It has been slow to answer an ask. This is remembered until slowUntil.
	slowUntil int64
	// It counts as deposed before deposedUntil.
	deposedUntil       int64
	signedTwoHistories bool
}

func (n *Node) link(id uint64) *link {
	i, found := slices.BinarySearchFunc(n.links, id, func(l *link, id uint64) int { return cmp.Compare(l.id, id) })
	if !found {
		n.links = slices.Insert(n.links, i, &link{id: id})
	}
	return n.links[i]
}

func (n *Node) heardWithin(l *link, ticks int64) bool {
	return l.run != 0 && n.ticks-l.heardTick <= ticks
}

func (l *link) tripTicks() int64 { return l.tripMs * second / 1000 }

func (n *Node) isLive(l *link) bool { return n.heardWithin(l, liveTicks) }

func (n *Node) isRecent(l *link) bool { return n.heardWithin(l, recentTicks) }

// count counts the keepers of a list for which something holds.
func (n *Node) count(ids []uint64, holds func(*link) bool) (count int) {
	for _, id := range ids {
		if holds(n.link(id)) {
			count++
		}
	}
	return count
}

// hearsQuorum reports whether the live keepers could make a quorum.
func (n *Node) hearsQuorum() bool { return n.hearsQuorumOf(func(*link) bool { return true }) }

// reachesQuorum reports whether this keeper hears a quorum, or hears a keeper that says it does.
func (n *Node) reachesQuorum() bool {
	saysSo := func(l *link) bool { return n.isRecent(l) && l.beat.HearsQuorum }
	return n.hearsQuorum() || !n.isBelowFloor() && n.count(n.roster(), saysSo) > 0
}

func (n *Node) hearsQuorumOf(fits func(*link) bool) bool {
	if n.isBelowFloor() {
		return false
	}
	g := n.state.Generation
	from := func(least Standing) int {
		return n.count(g.Roster, func(l *link) bool { return n.isLive(l) && l.standing >= least && fits(l) })
	}
	return from(Vouched) >= g.Majority() || from(Restarted) >= g.ColdQuorum()
}

// hear notes who sent a message. Runs have no order, so a late message from an earlier run also counts
// as a restart. That is safe, and the next message from the live run undoes it.
func (n *Node) hear(from *link, m Message) {
	isNew := from.run != m.Run
	if isNew {
		*from = link{id: from.id, reputation: from.reputation, run: m.Run, hitchTick: n.ticks}
		n.time.Forget(from.id)
		n.pace.Meet(from.id)
	}
	if !isNew {
		n.noteSilence(from)
	}
	from.standing = max(from.standing, m.Standing)
	from.heardTick = n.ticks
	if !m.Urgent() {
		n.pace.HearBulk(from.id)
	}
	if isNew {
		n.listRuns()
		n.sendBeat(from)
	}
}

// Arriving tells the node that part of a long message from a keeper has come, so that its link is busy and not jammed.
func (n *Node) Arriving(from uint64) {
	n.link(from).arrivingTick = n.ticks
	n.pace.HearBulk(from)
}

func (n *Node) isArriving(l *link) bool {
	return l.arrivingTick != 0 && n.ticks-l.arrivingTick <= second/2
}

// isBusy reports whether large messages queue up on their way to a keeper.
func (n *Node) isBusy(to *link) bool { return n.cfg.Busy != nil && n.cfg.Busy(to.id) }

func (n *Node) isReceiving() bool { return slices.ContainsFunc(n.links, n.isArriving) }

// isMember reports whether a keeper votes, or is being filled so that it can.
func (n *Node) isMember(id uint64) bool {
	wanted := n.applying.wanted
	return n.state.Generation.Has(id) || slices.Contains(wanted.Voters, id) || slices.Contains(wanted.Joining, id)
}

// isNamed reports whether the network file or a later signed roster has a keeper, or it votes in Raft's log.
func (n *Node) isNamed(id uint64) bool {
	isLater := n.cfg.LaterVoters != nil && slices.Contains(n.cfg.LaterVoters(), id)
	return isLater || slices.Contains(n.cfg.Members, id) || slices.Contains(n.succession.bequest.Voters, id)
}

// peers returns the other members, and any further keepers that are live. A disk that may be old
// does not know the members, so until the keeper has rejoined, those named outside it count too.
func (n *Node) peers() []*link {
	var named []uint64
	if n.self.standing < Current {
		named = slices.Concat(n.cfg.Members, n.knownVoters())
	}
	if n.cfg.LaterVoters != nil {
		named = slices.Concat(named, n.cfg.LaterVoters())
	}
	for _, id := range named {
		n.link(id)
	}
	return slices.DeleteFunc(slices.Clone(n.links), func(l *link) bool {
		return l == n.self || !n.isMember(l.id) && !n.isLive(l) && !slices.Contains(named, l.id)
	})
}

// warnOf logs each warning about a keeper at most once a minute, so that none hides another. The text must be a constant.
func (n *Node) warnOf(l *link, text string, details ...any) {
	if n.ticks < l.warnTicks[text] {
		return
	}
	if l.warnTicks == nil {
		l.warnTicks = map[string]int64{}
	}
	l.warnTicks[text] = n.ticks + 60*second
	n.cfg.Logger.Warn(text, append([]any{"keeper", l.id}, details...)...)
}

func (n *Node) send(to *link, body Body) {
	n.out.Messages = append(n.out.Messages, Message{From: n.cfg.ID, To: to.id, Run: n.self.run, Standing: n.self.standing, Body: body})
}

// broadcast sends a message to the other members that have been heard from.
func (n *Node) broadcast(body Body) {
	for _, l := range n.links {
		if l != n.self && l.run != 0 && n.isMember(l.id) {
			n.send(l, body)
		}
	}
}
