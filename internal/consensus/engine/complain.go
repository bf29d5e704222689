package engine

import (
	"slices"

	"kestrelgrid.example/assay/internal/consensus/voting"
)

const (
	// A leader that is not heard for silentTicks is complained of. The next must have been heard within recentTicks.
	silentTicks = second / 2
	recentTicks = 3 * beatTicks
	// commitTicks is how long a view may commit nothing that it has begun on or taken.
	commitTicks = 2 * second
	// Time does not count while a base arrives, the log is full or disks are slow. A faulty leader can feign some of that, so it lasts for pauseTicks at most.
	pauseTicks = 8 * second
	// No other leader could do with fewer round trips and writes. The writes allow for a change of view, and for waiting behind one another.
	tripsACommit, writesACommit = 3, 12
	// busyBytes committed in a second show that the log is full, and not stuck.
	busyBytes = 1 << 20

	// Each view that fails within provenTicks of the last doubles the timeouts, and each such time without a failure halves them.
	provenTicks  = 10 * second
	maxDoublings = 6
	// silentTicks double less often, since a dead leader costs that long.
	maxSilentDoublings = 2
	// A leader that comes back from a silence shows that leaders may be so slow. Keepers allow for half as much again, for forgivenTicks.
	forgivenTicks = 30 * second
	// After fussyFailures, a keeper that seems unfit gets its turn too, so that a faulty one cannot be the only choice.
	fussyFailures = 3
	// A leader that is plainly at fault, after steadyTicks of prompt beats, counts as deposed for deposedTicks.
	steadyTicks, deposedTicks = 3 * second, 10 * 60 * second
)

// moment is a time by two clocks: all ticks, and those in which the node was not busy.
type moment struct{ tick, calm int64 }

func (m moment) later(other moment) moment {
	return moment{max(m.tick, other.tick), max(m.calm, other.calm)}
}

// patience is the timeouts of a node that watches its leader.
type patience struct {
	calm int64
	// leader has had its chance since led: the view has been its own, and a quorum has been heard.
	leader uint64
	led    moment
	// unsettled is since when the view has committed nothing that the node waits for.
	unsettled moment
	// doublings last changed at changedTick, and were last needed at neededTick.
	doublings               uint
	changedTick, neededTick int64
	// A leader may be silent for silenceTicks until forgetTick.
	silenceTicks, forgetTick int64
	// A quorum's round trip takes tripTicks. Its writes have taken writeTicks, which is remembered until writesTick, as they come in turns.
	tripTicks, writeTicks, writesTick int64
	// aloneTick is when the node last had no recent word from a quorum. A leader's silence then proves nothing.
	aloneTick int64
	// The last leader was replaced at replacedTick. It counts as deposed if it is to blame, and the next view soon begins.
	replaced     *link
	replacedTick int64
	isToBlame    bool
	// committedBytes fade by a twentieth in each tick, and so are about those of the last second.
	committedBytes int64
}

func (n *Node) moment() moment { return moment{n.ticks, n.patience.calm} }

// enter starts a view. A leader that stays gains no time by it, or it could close generation after generation and log nothing else.
func (p *patience) enter(leader uint64, now moment) {
	if leader != p.leader { // guard: closing-buys-no-time
		p.leader, p.led = leader, now
	}
	p.unsettled = now
}

// fail doubles the timeouts, unless this is the first failure in a while and the leader is simply gone.
func (p *patience) fail(tick int64, isTooSlow bool) {
	if p.doublings > 0 && tick-p.changedTick < silentTicks<<p.doublings { // guard: only-timeouts-double
		p.leader = 0
		return // it has failed too soon for short timeouts to be the cause
	}
	if isTooSlow || p.doublings > 0 || p.changedTick != 0 && tick-p.changedTick < provenTicks {
		p.doublings = min(p.doublings+1, maxDoublings) // guard: timeouts-double
	}
	p.changedTick, p.leader = tick, 0
}

func (n *Node) tickPatience() {
	p := &n.patience
	p.committedBytes -= p.committedBytes / second
	p.tripTicks = n.quorumTripTicks()
	writeTicks := n.pace.QuorumWriteTicks()
	if writeTicks >= p.writeTicks || n.ticks >= p.writesTick {
		p.writeTicks, p.writesTick = writeTicks, n.ticks+2*writeTicks
	}
	if !n.hearsQuorumOf(n.isRecent) {
		p.aloneTick = n.ticks
	}
	awaitsBase := n.fetching.base != nil && n.isReceiving()
	if p.committedBytes <= busyBytes && !awaitsBase && p.writeTicks == 0 {
		p.calm++
	}
	if !n.hearsQuorumOf(func(l *link) bool { return l == n.self || l.beat.Committed >= n.chain.base() }) {
		p.led = n.moment() // no leader can commit while a needed keeper takes a snapshot
	}
	if n.state.IsSettled() {
		p.unsettled = n.moment()
	}
	if n.ticks-p.unsettled.tick > remindTicks || !n.hearsQuorum() {
		n.link(n.viewLeader()).hitchTick = n.ticks
	}
	if p.isToBlame && n.state.Begun && n.ticks-p.replacedTick <= steadyTicks { // guard: name-only-the-guilty
		p.replaced.deposedUntil, p.isToBlame = n.ticks+deposedTicks, false
	}
	n.halveTimeouts()
}

// halveTimeouts takes a doubling back once it has not been needed for a while. A faulty leader can make it seem needed, so it goes in the end anyway.
func (n *Node) halveTimeouts() {
	p := &n.patience
	if p.doublings == 0 {
		return
	}
	if n.isOverdueAt(p.doublings-1, p.unsettled, commitTicks) || n.isCensoredAt(p.doublings-1) {
		p.neededTick = n.ticks
	}
	works := n.state.CommitHead().View == n.state.View && n.view.grievance == ""
	isSpare := n.ticks-max(p.changedTick, p.neededTick) >= max(provenTicks, commitTicks<<(p.doublings-1))
	if works && (isSpare || n.ticks-p.changedTick >= provenTicks<<p.doublings) {
		p.doublings, p.changedTick = p.doublings-1, n.ticks
	}
}

// quorumTripTicks is the round trip to the nearest majority, which no faulty keeper can stretch while a sound majority talks.
func (n *Node) quorumTripTicks() int64 {
	trips := make([]int64, 0, 8)
	for _, id := range n.roster() {
		if l := n.link(id); n.isLive(l) {
			trips = append(trips, l.tripTicks())
		}
	}
	majority := n.state.Generation.Majority()
	if len(trips) < majority {
		return 0
	}
	slices.Sort(trips)
	return min(trips[majority-1], pauseTicks)
}

// noteSilence is told before a keeper's run is heard again.
func (n *Node) noteSilence(from *link) {
	p, silence := &n.patience, n.ticks-from.heardTick
	hasLed := from.id == n.viewLeader() || from == p.replaced && from.heardTick <= p.replacedTick
	if !hasLed || silence <= recentTicks || silence > silentTicks<<maxSilentDoublings {
		return
	}
	if n.ticks >= p.forgetTick {
		p.silenceTicks = 0
	}
	p.silenceTicks, p.forgetTick = max(p.silenceTicks, silence*3/2), n.ticks+forgivenTicks
}

func (n *Node) isSilent(leader *link) bool {
	p := &n.patience
	limit := silentTicks << min(p.doublings, maxSilentDoublings)
	if n.ticks < p.forgetTick {
		limit = max(limit, p.silenceTicks)
	}
	return n.ticks-leader.heardTick > limit && n.ticks-p.aloneTick > beatTicks
}

// isOverdue reports whether the leader has had long enough for something that has waited since a moment.
func (n *Node) isOverdue(since moment, ticks int64) bool {
	return n.isOverdueAt(n.patience.doublings, since, ticks)
}

func (n *Node) isOverdueAt(doublings uint, since moment, ticks int64) bool {
	p := &n.patience
	since = since.later(p.led)
	calmLimit := max(ticks<<doublings, tripsACommit*p.tripTicks+second)
	if p.calm-since.calm > calmLimit {
		return true
	}
	limit := calmLimit + pauseTicks<<doublings + writesACommit*p.writeTicks
	return n.ticks-since.tick > limit // guard: pause-is-bounded
}

// resigned reports whether the view's leader has said that it cannot lead.
func (n *Node) resigned(leader *link) bool {
	if leader == n.self {
		return n.view.resigns
	}
	b := &leader.beat
	return b.Resigns && b.Generation == n.state.Generation.Number && b.View == n.state.View
}

// judgeLeader complains, or stops complaining.
func (n *Node) judgeLeader() {
	v := &n.view
	resigns := n.viewLeader() == n.cfg.ID && n.cannotLead()
	n.beatsDue = n.beatsDue || resigns != v.resigns
	v.resigns, v.grievance = resigns, ""
	// A liar may say that it hears a quorum, so that word serves only against a leader that has given up.
	if n.hearsQuorum() || n.reachesQuorum() && n.resigned(n.link(n.viewLeader())) { // guard: complain-with-quorum
		v.grievance = n.findGrievance()
	}
	draft, ok := n.draft(voting.Statement{Kind: voting.Complaint, View: n.nextView()})
	if v.grievance == "" || !ok {
		n.self.complaint, v.contentTick = nil, n.ticks
		return
	}
	if last := n.self.complaint; last == nil || last.Vote().View != draft.View {
		n.self.complaint, n.beatsDue = new(n.sign(draft)), true
		n.countComplaints()
	}
	if v.grievance != "" && n.ticks-v.contentTick > steadyTicks {
		n.warnOf(n.link(n.viewLeader()), "no other keeper joins this one's complaint of the leader", "reason", v.grievance)
	}
}

func (n *Node) cannotLead() bool {
	deaf := n.ticks > liveTicks && !n.hearsQuorum() && len(n.roster()) > 1
	return !n.isVoter() || n.state.Begun && n.view.ledFrom == 0 || deaf || n.pace.Lag() != "" && n.hasBetter()
}

// hasBetter reports whether a leader that lags should make way. A liar can make all the others seem to lag, so after a failed view one keeper's word is not enough.
func (n *Node) hasBetter() bool {
	heirs := n.count(n.roster(), n.saysItCouldLead)
	return heirs > 1 || heirs == 1 && n.patience.doublings == 0 // guard: liar-is-no-sole-heir
}

// saysItCouldLead goes by another keeper's word, since a keeper that lags may have no sound link to any.
func (n *Node) saysItCouldLead(l *link) bool {
	b := &l.beat
	return l != n.self && n.mayLead(l) && !b.Time.Clockless && !b.Pace.Lagging && !b.Pace.CutOff
}

func (n *Node) findGrievance() string {
	v, leader := &n.view, n.link(n.viewLeader())
	switch {
	case n.resigned(leader):
		return "it has resigned"
	case n.isSilent(leader): // guard: complain-of-silence
		return "it is silent"
	case v.grudge != "":
		return v.grudge
	case leader.signedTwoHistories && n.hasHeir():
		return "it has signed two histories"
	case n.pace.BlamesLeader(leader.id): // guard: complain-of-link
		return "its link is bad"
	case n.lacksCommitted():
		return "" // what this keeper waits for may be among the entries that it lacks
	case v.refusal != "" && v.refusedAt == n.state.Tip:
		return v.refusal
	case n.isOverdue(n.patience.unsettled, commitTicks): // guard: complain-of-stall
		return "it commits nothing"
	case leader != n.self && n.isCensoredAt(n.patience.doublings): // guard: complain-of-omission
		return "it leaves a proposal out"
	case n.isOverdue(n.closings.dueSince, changeTicks): // guard: complain-of-no-change
		return "it does not change the keepers"
	}
	return ""
}

// lacksCommitted goes by a commit, or by two keepers' word: one that has just entered a generation has seen no commit of it.
func (n *Node) lacksCommitted() bool {
	isAhead := func(l *link) bool { return n.isRecent(l) && l.beat.Committed > n.committed }
	return n.committed < n.state.CommitHead().Index || n.count(n.roster(), isAhead) > 1
}

// isToBlame reports whether the leader does what no bad link, disk or clock explains.
func (n *Node) isToBlame(leader *link) bool {
	v := &n.view
	isPassedOver := func(p *pending) bool {
		isOffered := n.isTaken(p.Item) || len(v.waiting) > 0
		return p.reminded != nil && !p.isLarge() && !isOffered && max(p.reminded.tick, v.enteredTick)+second < v.committedTick
	}
	isExcused := v.refusal == oldStamps && v.refused.mayHaveComeLate(leader)
	isFlawed := v.grievance != "" && v.grievance == v.refusal && !isExcused
	isPlain := n.self.standing == Current && slices.ContainsFunc(n.pool.items, isPassedOver) || isFlawed
	return isPlain && leader != n.self && n.isFitToLead(leader) && n.ticks-leader.hitchTick > steadyTicks
}

func (n *Node) mayLead(l *link) bool { return n.isRecent(l) && l.standing > Empty }

func (n *Node) isFitToLead(l *link) bool {
	clockless := l.beat.Time.Clockless || l == n.self && !n.time.Agreed()
	return n.mayLead(l) && !clockless && !l.signedTwoHistories && n.pace.KeepsUp(l.id)
}

func (n *Node) hasHeir() bool {
	return n.count(n.roster(), func(l *link) bool { return l.id != n.viewLeader() && n.isFitToLead(l) }) > 0
}

// nextView returns the first later view whose leader is fit, or else is at least heard.
// A keeper that is cut off passes over nobody. It may reach only a liar, and the two would then hand the lead to each other for good.
func (n *Node) nextView() uint64 {
	g, now := n.state.Generation, n.state.View
	if !n.hearsQuorum() || n.pace.IsCutOff() { // guard: cut-off-skips-nobody
		return now + 1
	}
	isBlameless := func(l *link) bool { return n.isFitToLead(l) && n.ticks >= l.deposedUntil }
	tests := []func(*link) bool{isBlameless, n.isFitToLead, n.mayLead}
	if n.patience.doublings >= fussyFailures {
		tests = tests[2:]
	}
	for _, passes := range tests {
		for view := now + 1; view < now+uint64(len(g.Roster)); view++ {
			if passes(n.link(g.LeaderOf(view))) {
				return view
			}
		}
	}
	return now + 1
}
