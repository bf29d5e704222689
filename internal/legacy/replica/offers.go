package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus/recordtime"
)

// A follower judges its leader by what becomes of its own proposals. None can rightly be stamped before it was made.
// And one is passed over once it has waited for passOverTicks with no excuse. A slow link, disk or process is an excuse, but a
// leader can feign those. So none holds once later proposals are committed, or once proposals have been late for starvedTicks.
// An overload that lasts so long deposes a sound leader too.

const (
	// A proposal is passed over only after passOverTries, as some may be lost, and passOverTicks without an excuse.
	passOverTries = 3
	passOverTicks = 2 * ticksASecond
	// A proposal that is not repeated for forgetOfferTicks has been given up.
	forgetOfferTicks = 10 * ticksASecond
	// A host tries one keeper after another, so a complaint outlasts its proposal by accuseTicks, for a second to join it.
	accuseTicks = 600 * ticksASecond
	// starvedTicks outlast the longest that a sound leader goes on without commits.
	starvedTicks = 2 * fruitlessTicks << maxDoublings
)

// offers are a follower's proposals to its present leader, until they are committed.
type offers struct {
	byHash map[digest]*offered
	// When the leader last had an excuse for any proposal, and for a large one.
	excusedTick, largeExcusedTick int64
	// heartbeatTick is when the last heartbeat came. Appends can still arrive long after the leader has resigned.
	heartbeatTick int64
	// lateTicks counts up while a proposal is late, and down while none is.
	lateTicks int64
	// doublings are those of the last relief, when this leader was first followed.
	doublings int
	// newestCommitted is when the newest that is committed was first tried.
	newestCommitted int64
	// These say the same of the small and the large ones that are logged. The leader logs each sort in order.
	newestSmall, newestLarge int64
	// count is how many there have been.
	count      uint64
	passedOver bool
	// accusesUntilTick is when the last proposal that was passed over stops counting against the leader.
	accusesUntilTick int64
}

type offered struct {
	number uint64
	data   []byte
	// pleaded is set once the other followers have it. If it came from one of them, made says nothing of its stamp.
	pleaded, isPlea bool
	made            recordtime.Reading
	large           bool
	tries           int
	// When it was first tried, tried for the passOverTries-th time, last sent, and last proposed.
	firstTick, triedTick, sentTick, lastTick int64
	// index is where it is logged, or zero.
	index uint64
	// spreadingTick is when it was last logged here, and not yet on most keepers.
	spreadingTick int64
}

// offer sends a follower's proposals on their way.
func (n *Node) offer(proposals []*pb.Entry) {
	var small []*pb.Entry
	for _, p := range proposals {
		hash := payloadHash(p.GetData())
		switch send := n.noteOffer(p, hash); {
		case !send:
		case isLarge(p):
			n.sendCopies(p, hash)
		default:
			small = append(small, p)
		}
	}
	if len(small) > 0 {
		n.append(small) // Raft passes them on to the leader
	}
}

// noteOffer reports whether a proposal must be sent. Callers repeat what is slow, and each repeat would slow it further.
// So one is sent again only if it is not logged though a later one is, or a probe behind it has come back.
// See journal/thin-links.md.
func (n *Node) noteOffer(proposal *pb.Entry, hash digest) (send bool) {
	all := &n.following.conduct.offers
	o := all.byHash[hash]
	if o == nil {
		all.count++
		o = &offered{number: all.count, data: proposal.GetData()[prefixSize:], made: n.time.TakeReading(), large: isLarge(proposal), firstTick: n.ticks}
		o.isPlea = n.hasPlea(hash)
		all.byHash[hash] = o
	}
	isLost := o.index == 0 && max(n.link(n.leader).path.returnedTick, *all.newestLike(o)) > o.sentTick
	send = o.tries == 0 || isLost
	o.lastTick = n.ticks
	if send {
		o.sentTick = n.ticks
	}
	if !send && o.index == 0 { // the leader has had no further chance
		return false
	}
	o.tries++
	if o.tries <= passOverTries {
		o.triedTick = n.ticks
	}
	return send
}

// noteLogged takes an entry that is new to this follower.
func (n *Node) noteLogged(e *pb.Entry, payload digest) {
	c := &n.following.conduct
	if isLarge(e) && n.wantsWhole() != 0 {
		c.offers.largeExcusedTick = n.ticks // it may be another follower's
	}
	o := c.offers.byHash[payload]
	if o == nil || o.index != 0 || !isStamped(e) {
		return
	}
	o.index = e.GetIndex()
	if o.isPlea {
		return
	}
	newest := c.offers.newestLike(o)
	*newest = max(*newest, o.firstTick)
	if e.GetTerm() == n.following.term && n.time.Predates(stampOfEntry(e), o.made) {
		c.lag.note("its stamps lag behind the keepers' clocks", n.ticks)
	} else {
		c.lag = grievance{}
	}
}

func (all *offers) newestLike(o *offered) *int64 {
	if o.large {
		return &all.newestLarge
	}
	return &all.newestSmall
}

func (n *Node) tickOffers() {
	all := &n.following.conduct.offers
	if n.leader == raft.None || n.role == raft.StateLeader {
		all.excusedTick = n.ticks
		return
	}
	leader := n.link(n.leader)
	if n.hasExcuse(leader) {
		all.excusedTick = n.ticks
	}
	oldestWaiting := n.ticks
	for hash, o := range all.byHash {
		switch {
		case o.index != 0 && o.index <= n.hard.GetCommit():
			all.newestCommitted = max(all.newestCommitted, o.firstTick)
			delete(all.byHash, hash)
		case n.ticks-o.lastTick > forgetOfferTicks:
			delete(all.byHash, hash)
		default:
			oldestWaiting = min(oldestWaiting, o.firstTick)
			if o.index != 0 && !n.mostHold(o.index) {
				o.spreadingTick = n.ticks
			}
		}
	}
	isLate := n.anotherLeaderCouldHelp() && n.ticks-oldestWaiting > fruitlessTicks+slowWrites*n.quorumWriteTicks()
	all.countLate(isLate)
	all.passedOver = false
	for _, o := range all.byHash {
		all.passedOver = all.passedOver || !all.isExcused(o, leader.path.returnedTick)
	}
	if all.passedOver {
		all.accusesUntilTick = n.ticks + accuseTicks
	}
}

// anotherLeaderCouldHelp is false if any leader would be as late, for a reason that none can feign.
func (n *Node) anotherLeaderCouldHelp() bool {
	return !n.reach.cutOff && !n.awaitsSecondWord() && !n.quorumNeeds(n.takesSnapshot)
}

// takesSnapshot reports whether a follower is busy with a snapshot, or is owed one. A leader
// could withhold that, so it counts only under one that could stop the record in any case.
func (n *Node) takesSnapshot(l *link) bool {
	if l == n.self {
		return n.snapshots.installing > 0
	}
	isOwed := l.report.commit.index < n.chain.base
	return l.id != n.leader && (l.installing || isOwed && n.needsLeader())
}

// mostHold reports whether an entry has reached most voters, going by their beats. One that lacks a copy may hold less than its head.
func (n *Node) mostHold(index uint64) bool {
	f := &n.following
	return most(n.voters(), func(id uint64) bool {
		l := n.link(id)
		return l == n.self || id == f.leader || l.report.follows == f.leadership && l.report.head.index >= index && l.wantsWhole == 0
	})
}

// countLate notes one tick. A leader makes up for lateness only by being prompt for as long, not by a commit now and then.
func (all *offers) countLate(isLate bool) {
	if isLate {
		all.lateTicks = min(all.lateTicks+1, starvedTicks)
	} else {
		all.lateTicks = max(all.lateTicks-1, 0)
	}
}

// isExcused reports whether a sound leader may not have committed a proposal yet. Probes that have come back behind it show that nothing is in its way.
func (all *offers) isExcused(o *offered, returnedTick int64) bool {
	if all.lateTicks == starvedTicks {
		return false
	}
	// Only a large proposal can rightly take longer than later ones.
	overtaken := !o.large && o.index == 0 && min(all.newestCommitted, o.lastTick) > o.triedTick+passOverTicks
	return o.tries < passOverTries || !overtaken && returnedTick <= max(o.triedTick, all.unexcusedSince(o)+passOverTicks)
}

// unexcusedSince returns the tick from which the leader has had no excuse for a proposal.
func (all *offers) unexcusedSince(o *offered) int64 {
	since := max(o.firstTick, o.spreadingTick, all.excusedTick)
	if o.large {
		return max(since, all.largeExcusedTick)
	}
	return since
}

// hasExcuse reports whether a sound leader might be unable to get a proposal committed and tell this follower of it promptly.
func (n *Node) hasExcuse(leader *link) bool {
	slowLink := !n.sound(leader) || n.ticks-leader.path.returnedTick > soundTicks
	slowDisks := n.writeTicks() > 0 || n.quorumWriteTicks() > 0
	isAhead := func(l *link) bool { return l != leader && n.live(l) && l.report.commit.index > n.chain.last() }
	mayHaveResigned := n.ticks-n.following.conduct.offers.heartbeatTick > electionTicks
	return slowLink || slowDisks || mayHaveResigned || !n.anotherLeaderCouldHelp() || slices.ContainsFunc(n.links, isAhead)
}
