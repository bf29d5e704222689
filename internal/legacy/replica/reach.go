package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
)

// To be heard is not enough. A link can be slow, work one way, or pass beats and lose
// every large packet. So keepers probe the lane that carries entries, and each tells the
// other in its beats whether its messages arrive. A keeper that lacks sound links, or
// cannot store proofs, lags as soon as another keeper can do the job in its place.

const (
	probeTicks = ticksASecond / 2
	// probeBytes are more than one packet of an Ethernet holds.
	probeBytes = 1600
	// soundTicks is how long a link stays sound without a sign of it. They outlast any pause that costs no election.
	soundTicks = 3 * ticksASecond
	// blameTicks let both ends of a bad link tell each other whether their other links are bad too.
	blameTicks = ticksASecond
)

// Why a keeper cannot take posts.
const (
	lagCutOff     = "this keeper's links to most others are down, slow or one-way, or lose large packets"
	lagLeaderLink = "this keeper's link to the leader is slow or one-way, or loses large packets"
	lagNoProofs   = "this keeper cannot store openings' proofs on a majority of keepers"
)

// path is what a node knows of both directions between itself and another keeper.
type path struct {
	// When a beat last came, one whose round trip was short enough to read a clock by, and anything on the bulk lane.
	beatTick, promptTick, bulkTick int64
	// tripMs is the round trip of the last prompt beat.
	tripMs int64
	// receivesOurs is what that keeper last said of this one's messages.
	receivesOurs bool
	// probeTick is that of its latest probe, by its own count. passedTick is that of the latest of this keeper's
	// that it has had, so all that was sent earlier on the bulk lane has arrived or is lost.
	probeTick, passedTick int64
	// returnedTick is passedTick as its probes tell it, so all that it sent on the bulk lane until then has come too.
	returnedTick int64
}

// newPath takes a keeper that is first heard from to be well connected.
func newPath(tick int64) path {
	return path{beatTick: tick, promptTick: tick, bulkTick: tick, receivesOurs: true}
}

func (p *path) take(b beat, tick, monoMs int64) {
	p.beatTick, p.receivesOurs, p.passedTick = tick, b.receives, max(p.passedTick, b.probeTick)
	tripMs, prompt := b.clocks().Age(monoMs)
	if prompt {
		p.tripMs = tripMs
		p.promptTick = tick
	}
}

// Arriving tells the node that part of a long message from a keeper has come, so that its link is busy and not jammed.
func (n *Node) Arriving(from uint64) { n.link(from).path.bulkTick = n.ticks }

// receives reports whether both of a keeper's lanes reach this one.
func (n *Node) receives(l *link) bool {
	return l.incarnation != 0 && n.ticks-min(l.path.beatTick, l.path.bulkTick) <= soundTicks
}

// sound reports whether a link carries messages of all sizes, both ways and promptly.
func (n *Node) sound(l *link) bool {
	return l == n.self || n.receives(l) && l.path.receivesOurs && n.ticks-l.path.promptTick <= soundTicks
}

func (n *Node) reachesMajority() bool {
	reached := 0
	for _, id := range n.voters() {
		if n.sound(n.link(id)) {
			reached++
		}
	}
	return reached >= n.majority()
}

// reach is whether a node can get posts and proofs to the others.
type reach struct {
	cutOff, noProofs bool
	// trouble is why it cannot, once that has lasted for blameTicks since fineTick.
	trouble  string
	fineTick int64
}

func (n *Node) tickReach() {
	r := &n.reach
	r.cutOff = !n.reachesMajority()
	r.noProofs = n.cfg.ProofsStalled != nil && n.cfg.ProofsStalled()
	r.trouble = n.findTrouble()
	if r.trouble == "" {
		r.fineTick = n.ticks
	}
	if n.ticks-r.fineTick <= blameTicks {
		r.trouble = ""
	}
}

func (n *Node) findTrouble() string {
	switch {
	case n.self.standing < current || !n.isMember(n.cfg.ID):
		return ""
	case n.reach.cutOff:
		return lagCutOff
	case n.leader != raft.None && !n.sound(n.link(n.leader)) && !n.link(n.leader).progress.cutOff:
		return lagLeaderLink
	case n.leader == n.following.leader && n.complaint() != "":
		return fmt.Sprintf("this keeper finds fault with the leader, keeper %d: %s", n.leader, n.complaint())
	case n.awaitsSecondWord():
		return fmt.Sprintf("this keeper waits for an absent one to bear out the leader, keeper %d: %s", n.following.leader, n.following.conduct.doubt)
	case n.reach.noProofs:
		return lagNoProofs
	}
	return ""
}

// reachesOthers reports whether another keeper says that it can get posts and proofs to a majority.
func reachesOthers(l *link) bool { return !l.progress.cutOff && !l.progress.noProofs }
