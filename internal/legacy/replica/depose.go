package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
)

// A leader that goes on sending heartbeats keeps its place in Raft, whatever else it does. Here a follower
// complains of it in its beats, and the complaints of two depose it, since one of them is sound.

const (
	// complainTicks is how long a follower bears a fault. They outlast the time in which keepers notice a step of the clocks.
	complainTicks = 3 * ticksASecond
	// A deposed leader stands again after banTicks, or when no other keeper gets elected.
	banTicks = 600 * ticksASecond
	// Only a leader changes the members, so one that the roster has dropped could stay for ever. It has overstayTicks to hand over.
	overstayTicks = 60 * ticksASecond
)

// conduct is what a follower holds against its leader.
type conduct struct {
	// refusal is of its entries, and lag is of its stamps on this keeper's proposals.
	refusal, lag grievance
	// doubt is why it refuses entries that only absent keepers could bear out, or empty. That is no fault of the leader's.
	doubt  string
	offers offers
	// droppedTicks counts those in which the leader was not in the roster.
	droppedTicks int64
	deposed      bool
}

// grievance is a fault that was seen from one tick to another, and has not been made good since.
type grievance struct {
	reason              string
	firstTick, lastTick int64
}

func (g *grievance) note(reason string, now int64) {
	if g.reason == "" {
		g.firstTick = now
	}
	g.reason, g.lastTick = reason, now
}

func (g *grievance) hasLasted() bool { return g.lastTick-g.firstTick >= complainTicks }

// refuse notes why the leader's entries are not taken, and returns false.
func (n *Node) refuse(reason string) bool {
	n.following.conduct.refusal.note(reason, n.ticks)
	return false
}

// refuseUnconfirmed is refuse for entries that a second keeper's word would let pass.
// While the leader is needed for a quorum, all who could give it may be down.
func (n *Node) refuseUnconfirmed(reason string) bool {
	if n.refusingTick == 0 {
		n.refusingTick = n.ticks
	}
	c := &n.following.conduct
	if n.needsLeader() {
		c.doubt = reason
		return false
	}
	c.doubt = ""
	return n.refuse(reason)
}

// awaitsSecondWord reports whether the record stands still because this node cannot check the leader's entries.
func (n *Node) awaitsSecondWord() bool { return n.following.conduct.doubt != "" && n.needsLeader() }

// complaint says why this node wants the leader that it follows deposed, if it does.
func (n *Node) complaint() string {
	switch f := &n.following; {
	case f.leader == raft.None:
	case n.link(f.leader).reputation.signedTwoHistories:
		return "it has signed two histories"
	case f.conduct.refusal.hasLasted():
		return f.conduct.refusal.reason
	case f.conduct.lag.hasLasted():
		return f.conduct.lag.reason
	case f.conduct.offers.passedOver:
		return "it passes over this keeper's proposals"
	}
	return ""
}

// accusesLeader reports whether this node has a complaint, lately had a proposal passed over, or wants a dropped leader gone.
// Only the first makes it lag.
func (n *Node) accusesLeader() bool {
	c := &n.following.conduct
	overstays := c.droppedTicks > overstayTicks
	return n.complaint() != "" || n.ticks < c.offers.accusesUntilTick || overstays
}

// tickDropped goes only by a roster that is up to date.
func (n *Node) tickDropped() {
	switch c := &n.following.conduct; {
	case n.leader == raft.None || len(n.roster) == 0 || slices.Contains(n.roster, n.following.leader):
		c.droppedTicks = 0
	case n.self.standing == current && n.applied >= n.hard.GetCommit():
		c.droppedTicks++
	}
}

// opponents returns the voters that want another leader, and how many of them complain of this one.
func (n *Node) opponents(of leadership) (ids []uint64, complaints int) {
	for _, l := range n.links {
		theirs := l.report
		if l == n.self {
			theirs = n.report()
		}
		if (theirs.complains || theirs.weary) && theirs.follows == of && n.isVoter(l.id) && n.live(l) {
			ids = append(ids, l.id)
			if theirs.complains {
				complaints++
			}
		}
	}
	return ids, complaints
}

func (n *Node) deposed() (ids []uint64) {
	for _, l := range n.links {
		if n.ticks < l.reputation.bannedUntilTick && n.isMember(l.id) {
			ids = append(ids, l.id)
		}
	}
	return ids
}

// leaveIfOpposed has a leader resign, and a follower leave it, once two voters want another. It is blamed only if two complain.
func (n *Node) leaveIfOpposed() {
	f := &n.following
	accused := f.leadership
	if n.role == raft.StateLeader {
		accused = leadership{n.hard.GetTerm(), n.cfg.ID}
	} else if f.conduct.deposed || f.leader == raft.None || f.term != n.hard.GetTerm() {
		return
	}
	by, complaints := n.opponents(accused)
	if len(by) < 2 {
		return
	}
	if complaints < 2 {
		n.cfg.Logger.Warn("the lead is passed on, as proposals are slow", "leader", accused.leader, "by", by)
		n.relief.note(accused.leader, n.ticks)
	} else {
		n.cfg.Logger.Warn("the leader is deposed", "leader", accused.leader, "by", by, "own_complaint", n.complaint())
		if n.role != raft.StateLeader {
			n.link(accused.leader).reputation.bannedUntilTick = n.ticks + banTicks
		}
	}
	if n.role == raft.StateLeader {
		n.tenure.noteFailure(n.ticks)
		n.resign()
		return
	}
	f.conduct.deposed = true
	n.sendBeats()
	n.loseLeader()
}

// staysDeposed reports whether this node still refuses a leader that it has left. With fewer than two opponents that leader
// will not resign, so the node would be out for the rest of its term.
func (n *Node) staysDeposed() bool {
	f := &n.following
	by, _ := n.opponents(f.leadership)
	f.conduct.deposed = f.conduct.deposed && len(by) > 1
	return f.conduct.deposed
}
