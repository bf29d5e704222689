package engine

import (
	"slices"

	"kestrelgrid.example/assay/internal/consensus/voting"
)

// relistTicks space the changes of a list of runs, so that a keeper which claims run after run cannot keep the unsure ones from agreeing.
const relistTicks = second

// listenTicks is how long a lone keeper waits after a restart.
const listenTicks = 2*second + 1

// ballots is a node's own votes, and those that it has been sent.
type ballots struct {
	tally voting.Tally
	// cast has its last vote of each kind.
	cast [voting.Complaint + 1]voting.Vote
	// unguarded are statements of the second round that wait for one more sync. guarded is the last that has had it.
	unguarded []voting.Statement
	guarded   voting.Statement
	// runs is its own list, by the roster's order, with zero for a keeper that it has not heard. No run is replaced before relistTick.
	runs       []uint64
	relistTick int64
}

// listRuns brings the node's list up to date.
func (n *Node) listRuns() {
	b := &n.ballots
	runs := make([]uint64, len(n.roster()))
	copy(runs, b.runs)
	mayReplace := n.ticks >= b.relistTick // guard: list-is-steady
	for i, id := range n.roster() {
		switch run := n.link(id).run; {
		case runs[i] == 0:
			runs[i] = run
		case runs[i] != run && mayReplace:
			runs[i], b.relistTick = run, n.ticks+relistTicks
		}
	}
	if !slices.Equal(runs, b.runs) {
		b.runs, n.self.runs, n.beatsDue = runs, n.hashIfListed(runs), true
	}
}

func (n *Node) hashIfListed(runs []uint64) voting.Digest {
	if !slices.Contains(runs, n.self.run) { // guard: own-run-is-listed
		return voting.Digest{}
	}
	return voting.HashRuns(runs)
}

// draft returns this keeper's unsigned vote for a statement, unless it may not give one now.
func (n *Node) draft(s voting.Statement) (voting.Vote, bool) {
	v := voting.Vote{Statement: s, Keeper: n.cfg.ID}
	if !n.isVoter() {
		return v, false
	}
	if n.self.standing >= Vouched || s.Kind == voting.Complaint { // guard: unsure-says-so
		return v, true
	}
	// A lone keeper has nobody to check its disk against. But a disk that says so while others are named may just be old.
	// If none is named, it first listens for any that joined after the disk was copied.
	isListening := n.state.Generation.Number > 0 && n.ticks <= listenTicks
	if len(n.roster()) == 1 && (len(n.cfg.Members) > 1 || isListening) { // guard: lone-disk-may-be-old
		return v, false
	}
	v.Runs = n.link(n.state.Generation.LeaderOf(s.View)).runs
	return v, !v.IsSure()
}

func (n *Node) sign(draft voting.Vote) voting.Checked {
	signed := n.state.Generation.Sign(draft, n.cfg.Keys.Sign)
	n.ballots.cast[draft.Kind] = signed.Vote()
	return signed
}

// owe takes what a durable state stands behind. A lock counts only once damage to it would halt the keeper, and not
// pass for a torn write. The blocks before it are then guarded too, so nothing that is confirmed rests on less.
func (n *Node) owe(statements []voting.Statement, isGuarded bool) {
	b := &n.ballots
	n.owed = slices.DeleteFunc(statements, func(s voting.Statement) bool {
		waits := s.Kind == voting.Locked && s != b.guarded && !isGuarded // guard: lock-is-guarded
		if waits && !slices.Contains(b.unguarded, s) {
			b.unguarded = append(b.unguarded, s)
		}
		return waits
	})
	n.castVotes()
}

// oweGuardedLocks follows a sync, before the keeper owes anything by that sync's own writes.
func (n *Node) oweGuardedLocks() {
	b := &n.ballots
	for len(b.unguarded) > 0 {
		b.guarded, b.unguarded = b.unguarded[0], b.unguarded[1:]
		isLocked := func(s voting.Statement) bool { return s.Kind == voting.Locked }
		if b.guarded.View == n.state.View {
			n.owed = append(slices.DeleteFunc(n.owed, isLocked), b.guarded)
			n.castVotes()
		}
	}
}

// castVotes signs and sends what the keeper owes, unless it has. It signs again once it is sure, or its leader has a new list of runs.
func (n *Node) castVotes() {
	var fresh []voting.Checked
	for _, s := range n.owed {
		draft, ok := n.draft(s)
		if last := n.ballots.cast[s.Kind]; ok && (last.Statement != s || last.Runs != draft.Runs) {
			fresh = append(fresh, n.sign(draft))
		}
	}
	if len(fresh) == 0 {
		return
	}
	if leave := fresh[0]; leave.Vote().Kind == voting.Leave {
		n.self.leave, n.beatsDue = &leave, true
		return
	}
	votes := &Votes{Generation: n.state.Generation.Number}
	for _, c := range fresh {
		votes.Votes = append(votes.Votes, c.Vote())
	}
	n.broadcast(votes)
	for _, c := range fresh {
		n.tallyVote(c)
	}
}

// repeatedVotes returns what every beat says again.
func (n *Node) repeatedVotes() (votes []voting.Vote) {
	for _, s := range n.owed {
		if last := n.ballots.cast[s.Kind]; last.Statement == s {
			votes = append(votes, last) // guard: repeat-votes
		}
	}
	if complaint := n.self.complaint; complaint != nil {
		votes = append(votes, complaint.Vote())
	}
	if taken := n.view.taken; len(taken) > 0 {
		votes = append(votes, taken[len(taken)-1].Vote)
	}
	return votes
}

func (n *Node) takeVotes(from *link, m *Votes) {
	if m.Generation != n.state.Generation.Number || n.wantsSecondWord(from) {
		return
	}
	for _, v := range m.Votes {
		if v.Keeper != from.id || !n.state.Needs(v.Statement) || n.ballots.tally.Has(v) {
			continue
		}
		if checked, ok := n.state.Generation.Check(v, n.cfg.Keys.Verify); ok {
			n.tallyVote(checked)
		}
	}
}

func (n *Node) tallyVote(c voting.Checked) {
	if about := c.Vote().Statement; n.state.Needs(about) {
		n.convictIfContradicts(c, n.ballots.tally.Add(c))
		n.actOnQuorum(about)
	}
}

// actOnQuorum locks or commits, if a quorum has signed a statement.
func (n *Node) actOnQuorum(about voting.Statement) {
	votes := n.ballots.tally.For(about)
	if len(votes) < n.state.Generation.Majority() {
		return
	}
	switch certified, ok := n.state.Generation.Gather(about, votes); {
	case !ok:
	case certified.Commits():
		n.learn(certified)
	default:
		n.lockOn(certified)
	}
}

func (n *Node) lockOn(c voting.Certified) {
	if !n.chain.holds(c.Head().Point) { // guard: lock-what-is-held
		return
	}
	if n.isVoter() && n.state.TakeLock(c) {
		n.ballots.tally.Prune(&n.state)
		n.persist(Write{isQuick: true}) // guard: store-lock
	}
}

func (n *Node) takeLockProof(proof voting.Certificate) {
	head := n.state.Generation.HeadOf(proof)
	if head.View != n.state.View || !n.state.LockHead().Below(head) {
		return
	}
	if certified, ok := n.state.Generation.Certify(proof, n.cfg.Keys.Verify); ok {
		n.lockOn(certified)
	}
}

func (n *Node) takeCommit(from *link, proof voting.Certificate) {
	head := n.state.Generation.HeadOf(proof)
	if !n.state.CommitHead().Below(head) || n.wantsSecondWord(from) && !n.isSeconded(from, head) {
		return
	}
	if certified, ok := n.state.Generation.Certify(proof, n.cfg.Keys.Verify); ok {
		n.learn(certified)
	}
}

// learn takes a commit. It needs no write: whatever the keeper next signs follows a write that has it.
func (n *Node) learn(c voting.Certified) {
	if n.isBelowFloor() && !n.closesTowardsFloor(c.Head().Point) { // guard: commit-leads-to-floor
		return
	}
	before := n.state.View
	if !n.state.Learn(c) {
		return
	}
	if n.state.View != before {
		n.enterView()
	}
	n.ballots.tally.Prune(&n.state)
	n.patience.unsettled = n.moment()
}
