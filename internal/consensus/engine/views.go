package engine

import (
	"slices"

	"kestrelgrid.example/assay/internal/consensus/voting"
)

// viewsAGeneration makes one number of a generation and a view.
const viewsAGeneration = 1_000_000

// view is what a node knows of its current view, beyond its state.
type view struct {
	// The node entered it at enteredTick, and last committed entries in it at committedTick.
	enteredTick, committedTick int64
	// opening is the base on which the view has begun, or is to.
	opening *voting.Justified
	// waiting are the leader's offers that the node has yet to take. taken are the latest of the rest, oldest first.
	waiting, taken []*offer
	// refusal is what was wrong with the offer refused, which follows the tip refusedAt.
	refusal   string
	refused   *offer
	refusedAt voting.Point
	// grudge is a reason to complain that lasts for the view. grievance is the present reason, or empty.
	grudge, grievance string
	resigns           bool
	// contentTick is when the node last had no complaint.
	contentTick int64

	// On the leader. It may lead once the write ledFrom is durable. That is zero unless it began the view in this run.
	ledFrom uint64
	// lastOffers are the writes of its last two blocks, and offerTick is when it made the last.
	lastOffers [2]uint64
	offerTick  int64
}

// term rises with each view and generation.
func (n *Node) term() uint64 { return termOf(&n.state) }

func termOf(s *voting.State) uint64 { return s.Generation.Number*viewsAGeneration + s.View }

// viewLeader returns the keeper whose turn it is, whether or not it leads.
func (n *Node) viewLeader() uint64 {
	if !n.isFilled() {
		return 0
	}
	return n.state.Generation.LeaderOf(n.state.View)
}

// leads reports whether this keeper may offer blocks. It never takes a view up again after a restart, since it may have forgotten offers.
func (n *Node) leads() bool {
	return n.view.ledFrom != 0 && n.written >= n.view.ledFrom // guard: lead-once-durable
}

// enterView follows every change of the state's view or generation.
func (n *Node) enterView() {
	n.view = view{enteredTick: n.ticks, contentTick: n.ticks}
	n.self.complaint, n.fetching.base = nil, nil
	n.ballots.tally.Prune(&n.state)
	n.pool.changed, n.beatsDue = true, true
	n.patience.enter(n.viewLeader(), n.moment())
}

// takeComplaint takes a beat's complaint. A beat without one withdraws the last.
func (n *Node) takeComplaint(from *link, votes []voting.Vote) {
	v, found := voteOf(votes, voting.Complaint)
	if found && from.complaint != nil && from.complaint.Vote() == v {
		return
	}
	from.complaint = nil
	if !found || v.Keeper != from.id || v.View <= n.state.View {
		return
	}
	if checked, ok := n.state.Generation.Check(v, n.cfg.Keys.Verify); ok {
		from.complaint = &checked
		n.countComplaints()
	}
}

func (n *Node) countComplaints() {
	var complaints []voting.Checked
	for _, l := range n.links {
		if l.complaint != nil {
			complaints = append(complaints, *l.complaint)
		}
	}
	n.leaveIfWarranted(complaints)
}

func (n *Node) takeWarrant(votes []voting.Vote) {
	if len(votes) > 0 && votes[len(votes)-1].View > n.state.View {
		n.leaveIfWarranted(n.state.Generation.CheckAll(votes, n.cfg.Keys.Verify))
	}
}

func (n *Node) leaveIfWarranted(complaints []voting.Checked) {
	warrant, ok := n.state.Generation.Warrant(complaints)
	leader, reason := n.link(n.viewLeader()), n.view.grievance
	resigned, blamed := n.resigned(leader), n.isToBlame(leader)
	if !ok || !n.state.Leave(warrant) {
		return
	}
	if !resigned {
		waits := reason != "" || slices.ContainsFunc(n.pool.items, func(p *pending) bool { return p.reminded != nil })
		n.patience.fail(n.ticks, waits && n.isRecent(leader))
	}
	n.patience.replaced, n.patience.replacedTick, n.patience.isToBlame = leader, n.ticks, blamed
	n.cfg.Logger.Info("changing the leader", "from", leader.id, "to", n.viewLeader(), "view", n.state.View, "complaint", reason)
	n.enterView()
	n.persist(Write{}) // guard: store-leave
}

// takeLeave takes a leave for a view that this keeper is to lead.
func (n *Node) takeLeave(from *link, b *Beat) {
	g := n.state.Generation
	v, found := voteOf(b.Votes, voting.Leave)
	if !found || n.state.Begun || v.View != n.state.View || n.viewLeader() != n.cfg.ID || v.Keeper != from.id {
		return
	}
	if from.leave == nil || from.leave.Vote() != v {
		if checked, ok := g.Check(v, n.cfg.Keys.Verify); ok {
			from.leave = &checked
		}
	}
	if from.lock == nil || from.lock.Head() != g.HeadOf(b.LockProof) {
		if lock, ok := g.Certify(b.LockProof, n.cfg.Keys.Verify); ok {
			from.lock = &lock
		}
	}
}

// takeOpening takes the leader's base.
func (n *Node) takeOpening(from *link, b *Beat) {
	g := n.state.Generation
	if len(b.Leaves) == 0 || from.id != n.viewLeader() || b.View != n.state.View {
		return
	}
	if n.state.Begun || n.view.opening != nil { // guard: one-opening
		return
	}
	base, ok := g.Certify(b.BaseProof, n.cfg.Keys.Verify)
	if !ok {
		return
	}
	if opening, ok := g.Justify(b.View, base, g.CheckAll(b.Leaves, n.cfg.Keys.Verify)); ok {
		n.view.opening = &opening
	}
}

// chooseBase returns a base that the leaves allow, or nil. A faulty keeper may show a lock whose blocks
// nobody has any more. So the leader takes one that it holds, or else tries one after another.
func (n *Node) chooseBase() *voting.Justified {
	g := n.state.Generation
	if n.self.lock == nil || n.self.lock.Head() != n.state.LockHead() {
		if own, ok := g.Certify(n.state.Lock, n.cfg.Keys.Verify); ok {
			n.self.lock = &own
		}
	}
	var leaves []voting.Checked
	for _, l := range n.links {
		if l.leave != nil {
			leaves = append(leaves, *l.leave)
		}
	}
	var allowed []*voting.Justified
	for _, l := range n.links {
		if l.lock == nil {
			continue
		}
		if j, ok := g.Justify(n.state.View, *l.lock, leaves); ok && n.state.MayBegin(j) {
			allowed = append(allowed, &j)
		}
	}
	if len(allowed) == 0 {
		return nil
	}
	isHeld := func(j *voting.Justified) bool { return n.chain.holds(j.Base().Head().Point) }
	if i := slices.IndexFunc(allowed, isHeld); i >= 0 {
		return allowed[i]
	}
	return allowed[n.fetching.pick%uint64(len(allowed))] // guard: try-other-bases
}

// beginView takes the view's base, once all its blocks are at hand.
func (n *Node) beginView() {
	f := &n.fetching
	isLeader := n.viewLeader() == n.cfg.ID
	if isLeader && !n.state.Begun {
		n.view.opening = n.chooseBase()
	}
	opening := n.view.opening
	if opening == nil || !n.isVoter() || !n.state.MayBegin(*opening) || opening.Base().Head().Index < n.committed {
		f.base = nil
		return
	}
	if base := opening.Base().Head(); f.base == nil || f.base.head != base {
		f.base = newPath(base)
	}
	if f.commit != nil || n.trace(f.base) != traced || n.countAtHand(f.base.stretch) < len(f.base.steps) {
		return
	}
	n.state.Begin(*opening)
	n.store(f.base.stretch) // guard: store-base
	f.base = nil
	n.pool.changed, n.patience.unsettled = true, n.moment()
	if isLeader {
		n.view.ledFrom = n.writes
	}
}
