package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"kestrelgrid.example/assay/internal/consensus"
)

// A keeper can hear and answer the others and still get nothing done: its disk
// or its Machine hangs, or its process hardly runs. It then counts as lagging.
// It judges that by how the others are doing, so that an entry which is slow to
// apply everywhere, or a load that slows all alike, makes no keeper lag.

const (
	ticksASecond = int64(time.Second / consensus.TickInterval)
	// A keeper lags if it applies nothing for stuckTicks while most others are
	// ahead of it, or for behindTicks while any is. It also lags if it does
	// apply, but is behindTicks behind most others.
	stuckTicks  = 2 * ticksASecond
	behindTicks = 10 * ticksASecond
	// hungTicks on one committed entry make a keeper lag whatever the others do.
	hungTicks = 60 * ticksASecond

	// A process that runs less than a quarter of the time gathers lost time: each gap
	// between ticks adds what it has over fairGapMs, and a shorter gap takes some off.
	fairGapMs = 4 * int64(consensus.TickInterval/time.Millisecond)
	// One gap counts for at most longestGapMs, so that a single pause starves nobody.
	longestGapMs = 1500
	// A keeper lags if it has starvedMs of lost time while most others have at most calmMs.
	starvedMs = 2000
	calmMs    = 500
	maxLostMs = 2 * starvedMs

	// laggingPatienceTicks put a lagging keeper last in an election. It must still
	// stand in the end, since it may be the only one whose log can win.
	laggingPatienceTicks = 4 * electionTicks
)

// Why a keeper lags.
const (
	lagStuck   = "this keeper has stopped applying entries; its disk or its link to the leader may hang"
	lagBehind  = "this keeper has fallen behind the others, and is catching up"
	lagNoTime  = "this keeper does not know record time, as no majority of the clocks that it hears agree"
	lagStarved = "this keeper's process gets too little processor time"
)

// pace is how a keeper is getting on. It tells the others in its beats.
type pace struct {
	applied uint64
	lostMs  int64
	lagging bool
	// cutOff and noProofs are as in reach.
	cutOff, noProofs bool
	// clockless is set while it could not stamp, for lack of an agreed time.
	clockless bool
	// fruitless is set by a leader that has long been unable to commit.
	fruitless bool
	// storesVote and writeTicks tell of a slow disk.
	storesVote bool
	writeTicks int64
}

// peerProgress is another keeper's pace, and how long it has been ahead of this one.
type peerProgress struct {
	pace
	// toldMs is the earliest, by this keeper's monotonic clock, that the pace can have been sent.
	toldMs int64
	// mark is an entry that it had applied by markTick. It moves on once this keeper has applied it too.
	mark     uint64
	markTick int64
}

// progress is what a node knows of its own pace.
type progress struct {
	appliedTick int64 // when an entry was last applied
	idleTick    int64 // when nothing committed was last left to apply
	tickMs      int64 // the monotonic clock at the last tick
	lostMs      int64
	calmUntilMs int64  // the last tick at whose start little time was lost
	lag         string // why it lags, or empty
}

func (n *Node) pace() pace {
	p := &n.progress
	return pace{
		applied: n.applied, lostMs: p.lostMs, lagging: p.lag != "",
		cutOff: n.reach.cutOff, noProofs: n.reach.noProofs, clockless: !n.time.Agreed(), fruitless: n.fruitlessFor(fruitlessTicks),
		storesVote: n.storesVote(n.self), writeTicks: n.writeTicks(),
	}
}

// stuckFor reports whether the node has applied nothing for that long, while committed entries waited.
func (n *Node) stuckFor(ticks int64) bool {
	return n.ticks-max(n.progress.appliedTick, n.progress.idleTick) >= ticks
}

func (n *Node) tickProgress() {
	p := &n.progress
	_, mono := n.cfg.Clock()
	gap := min(mono-p.tickMs, longestGapMs)
	p.tickMs = mono
	if p.lostMs <= calmMs {
		p.calmUntilMs = mono
	}
	p.lostMs = min(max(p.lostMs+gap-fairGapMs, 0), maxLostMs)
	if n.applied >= n.hard.GetCommit() || n.self.standing < current {
		p.idleTick = n.ticks
	}
	for _, l := range n.links {
		if theirs := &l.progress; theirs.mark <= n.applied {
			theirs.mark, theirs.markTick = theirs.applied, n.ticks
		}
	}

	lag := n.findLag()
	switch {
	case lag != "" && p.lag == "":
		n.cfg.Logger.Warn("lagging", "reason", lag, "applied", n.applied)
	case lag == "" && p.lag != "":
		n.cfg.Logger.Info("no longer lagging", "applied", n.applied)
	}
	p.lag = lag
	n.self.progress.pace = n.pace()
	if lag != "" && lag != lagCutOff && n.role == raft.StateLeader {
		n.handOver()
	}
}

// findLag says why this keeper lags, if it does. One that is recovering is not expected to keep up.
func (n *Node) findLag() string {
	if n.self.standing < current {
		return ""
	}
	p, others := &n.progress, n.workingVoters()
	still := n.ticks - p.appliedTick
	// A keeper that is just as starved is slow to say so, which is why its word must be newer than the trouble.
	calm := func(l *link) bool { return l.progress.lostMs <= calmMs && l.progress.toldMs > p.calmUntilMs }
	// A disk that is no slower than most can still be some writes behind the quickest.
	slowTicks := slowWrites * n.quorumWriteTicks()
	aheadFor := func(ticks int64) func(*link) bool {
		return func(l *link) bool {
			return l.progress.mark > n.applied && n.ticks-l.progress.markTick >= ticks+slowTicks
		}
	}
	// A keeper that lags goes on lagging until it has made up for it.
	lagging := p.lag != ""
	stuck := still >= stuckTicks && most(others, aheadFor(stuckTicks)) ||
		still >= behindTicks && slices.ContainsFunc(others, aheadFor(behindTicks))
	switch {
	case n.lacksTime():
		return lagNoTime
	case stuck && n.complaint() != "":
		// The others go on under that leader, so the operator must look at this keeper first.
		return lagStuck
	case n.reach.trouble != "" && slices.ContainsFunc(others, reachesOthers):
		return n.reach.trouble
	case (p.lostMs >= starvedMs || lagging && p.lostMs > calmMs) && most(others, calm):
		return lagStarved
	case stuck:
		return lagStuck
	case n.stuckFor(hungTicks):
		return fmt.Sprintf("this keeper has not finished applying the entry after %d in a minute", n.applied)
	case most(others, aheadFor(behindTicks)), lagging && most(others, aheadFor(0)):
		return lagBehind
	}
	return ""
}

// lacksTime reports whether this keeper has caught up and has only its own clock to go by.
func (n *Node) lacksTime() bool {
	return !n.time.Known() && n.self.standing == current
}

// lag says why this keeper lags, if it does. It must not give a host a wrong time even once, so that part does not wait for a tick.
func (n *Node) lag() string {
	if n.lacksTime() {
		return lagNoTime
	}
	return n.progress.lag
}

// keepsUp reports whether a keeper has caught up since it started, does not lag, and has sound links to this one and to a majority.
func (n *Node) keepsUp(l *link) bool {
	return l.standing == current && !l.progress.lagging && !l.progress.cutOff && n.sound(l)
}

// workingVoters returns the other voters that are live and have caught up since they started.
func (n *Node) workingVoters() (others []*link) {
	for _, id := range n.voters() {
		if id != n.cfg.ID && n.ready(id) {
			others = append(others, n.link(id))
		}
	}
	return others
}

func most[T any](keepers []T, holds func(T) bool) bool {
	count := 0
	for _, keeper := range keepers {
		if holds(keeper) {
			count++
		}
	}
	return 2*count > len(keepers)
}

// handOver offers the lead to a keeper that keeps up.
func (n *Node) handOver() {
	var heirs []uint64
	for _, l := range n.workingVoters() {
		if n.keepsUp(l) {
			heirs = append(heirs, l.id)
		}
	}
	n.passLead(heirs)
}
