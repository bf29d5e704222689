package engine

import (
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

// A closing entry ends a generation, and its commit starts the next. That is how the roster changes, in one step.
//
// It is also how a keeper becomes sure. A disk that was rolled back looks like any other, so after a start no keeper is.
// It has its run logged in a rejoin entry. Whatever it may have signed and forgotten is then from that
// generation or an earlier one, and counts for nothing in the next.

const (
	rejoinBytes     = 8
	maxClosingBytes = 8 * (consensus.MaxMembers + 2)
	// A closing pauses the log for one commit, so a leader offers one in closingTicks, or six at once.
	closingTicks, closingBurstTicks = 2 * second, 14 * second
	// changeTicks is how long a leader may put off a change of keepers that is due. It has their proofs to hand over first.
	changeTicks = 30 * second
)

// era is a generation, and the commit that closed it, if one has.
type era struct {
	voting.Generation
	closedBy voting.Certificate
}

type closings struct {
	// rejoin is this run's item. rejoinedIn is the generation in which that was committed, if hasRejoined.
	rejoin      Item
	hasRejoined bool
	rejoinedIn  uint64
	// caughtUpAt is the closing by which the keeper became Current.
	caughtUpAt uint64
	// allowed is the roster that ChangeMembers was last given.
	allowed []uint64
	// needsVouch is set once the keeper has refused to be left alone.
	needsVouch bool
	// dueSince is when a change of keepers was last not due.
	dueSince moment
}

// closing is the data of a closing entry.
type closing struct {
	Roster []uint64
	Leader uint64
}

// EncodeClosing returns the data of a closing entry.
func EncodeClosing(roster []uint64, leader uint64) []byte { return encode(&closing{roster, leader}) }

// Vouch tells the node, on an operator's word, that its disk is the one it last wrote to. The keeper is then sure until it stops.
func (n *Node) Vouch() error {
	if n.self.standing == Empty {
		return consensus.ErrEmptyDisk
	}
	if n.isBelowFloor() {
		return consensus.ErrOldDisk
	}
	n.self.standing, n.beatsDue = max(n.self.standing, Vouched), true
	n.cfg.Logger.Warn("this disk is vouched for")
	return nil
}

// askToRejoin is repeated, since a snapshot clears the pool and may hide the entry.
func (n *Node) askToRejoin() {
	c := &n.closings
	if c.rejoin.Data == nil {
		c.rejoin = NewItem(Rejoin, encode(&n.self.run))
	}
	if !c.hasRejoined && n.reachesQuorum() {
		_ = n.submit(c.rejoin) // a pool that is full gets it at a later tick
	}
	if slices.Equal(c.allowed, n.roster()) {
		c.allowed = nil
	}
	if !n.isChangeDue() {
		c.dueSince = n.moment()
	}
}

func (n *Node) noteRejoin(l Link) {
	c := &n.closings
	if l.Kind == Rejoin && !c.hasRejoined && l.Item == c.rejoin.digest { // guard: rejoin-is-own
		c.hasRejoined, c.rejoinedIn = true, n.state.Generation.Number
	}
}

// persistGeneration stores the start of a generation. It is the one in which the keeper is sure, if its rejoin came before.
func (n *Node) persistGeneration(w Write) {
	c := &n.closings
	w.rejoins = c.hasRejoined && c.rejoinedIn < n.state.Generation.Number // guard: sure-in-next-generation
	n.whole = n.whole || w.rejoins
	n.persist(w)
}

func (n *Node) becomeCurrent(commit uint64) {
	if n.self.standing < Current {
		n.self.standing, n.closings.caughtUpAt, n.beatsDue = Current, commit, true
		n.cfg.Logger.Info("caught up", "commit", commit)
	}
}

// ChangeMembers lets this node change the keepers when it leads, once the Machine wants these and the newcomers have caught up.
// It reports whether that is done, and known to so many that the old roster can no longer go another way.
func (n *Node) ChangeMembers(wanted consensus.Members) (reached bool, err error) {
	if err := errors.Join(checkRoster(wanted.Voters), checkRoster(wanted.All())); err != nil {
		return false, err
	}
	n.closings.allowed = wanted.Voters
	if n.self.standing < Current || !wanted.ReachedIn(n.Status()) {
		return false, nil
	}
	g := n.state.Generation
	needed := g.Majority()
	if len(g.Roster)%2 == 0 {
		needed = g.ColdQuorum() // the roster before may have been odd, and a liar can close that twice
	}
	return n.count(g.Roster, func(l *link) bool { return l == n.self || l.beat.Generation >= g.Number }) >= needed, nil
}

// wantedRoster returns the voters that the Machine wants, if it has applied an entry of this generation or its root.
func (n *Node) wantedRoster() []uint64 {
	if n.applying.applied < n.state.Generation.Root.Index { // guard: wanted-is-recent
		return nil
	}
	return n.applying.wanted.Voters
}

// isChangeDue reports whether the Machine wants other keepers, who could carry on: all newcomers have rejoined, and a majority work.
func (n *Node) isChangeDue() bool {
	next := n.wantedRoster()
	if len(next) == 0 || slices.Equal(next, n.roster()) {
		return false
	}
	isReady := func(l *link) bool { return n.isLive(l) && l.standing == Current }
	isUnready := func(l *link) bool { return !n.state.Generation.Has(l.id) && !isReady(l) }
	works := func(l *link) bool { return isReady(l) && n.pace.KeepsUp(l.id) }
	return n.count(next, isUnready) == 0 && 2*n.count(next, works) > len(next)
}

// nextClosing returns the items of a closing block, if the leader has a reason for one.
func (n *Node) nextClosing() []Item {
	roster := n.roster()
	changes := slices.Equal(n.closings.allowed, n.wantedRoster()) && n.isChangeDue()
	if changes {
		roster = n.wantedRoster()
	}
	leader := n.firstLeaderOf(roster)
	if leader == 0 {
		changes, roster, leader = false, n.roster(), n.cfg.ID
	}
	if !changes && n.pool.rejoins == 0 || !n.self.closed.take(n.ticks, closingBurstTicks-closingTicks, closingTicks) {
		return nil
	}
	return append(n.unlogged(Rejoin), NewItem(Closing, EncodeClosing(roster, leader)))
}

// firstLeaderOf returns this keeper if it stays, or else the newest that is fit and has applied the order, which shows that its disk works. It is zero if there is none.
func (n *Node) firstLeaderOf(roster []uint64) uint64 {
	if slices.Contains(roster, n.cfg.ID) {
		return n.cfg.ID
	}
	for _, id := range slices.Backward(roster) {
		if l := n.link(id); n.isFitToLead(l) && l.beat.Pace.Applied >= n.applying.wantedAt {
			return id
		}
	}
	return 0
}

// wouldBeAloneUnsure reports whether a roster leaves this keeper alone while its disk may be old. It may then have been
// alone already, and no other keeper could tell it what it has committed since. So it goes there only once it is vouched for.
func (n *Node) wouldBeAloneUnsure(roster []uint64) bool {
	if n.isBelowFloor() && len(n.floor.Roster) > 1 {
		return false // it only passes through
	}
	alone := n.self.standing == Restarted && slices.Equal(roster, []uint64{n.cfg.ID}) && !slices.Equal(roster, n.roster()) // guard: unsure-stays-in-company
	n.closings.needsVouch = n.closings.needsVouch || alone
	return alone
}

// closesBlindly is wouldBeAloneUnsure for a link whose item is at hand.
func (n *Node) closesBlindly(l Link) bool {
	var next closing
	return l.Kind == Closing && n.readClosing(l, &next) && n.wouldBeAloneUnsure(next.Roster)
}

func (n *Node) readClosing(l Link, into *closing) bool {
	item, _ := n.findItem(l.Item)
	return decode(item.Data, into) == nil
}

// mayClose reports whether an offer is no closing block, or one that may be stored now. Its items are at hand.
func (n *Node) mayClose(o *offer) bool {
	last := o.Links[len(o.Links)-1]
	if last.Kind != Closing {
		return true
	}
	var next closing
	if !n.readClosing(last, &next) || next.Leader != o.Vote.Keeper && slices.Contains(next.Roster, o.Vote.Keeper) {
		return false
	}
	return slices.Equal(next.Roster, n.roster()) || slices.Equal(next.Roster, n.wantedRoster()) // guard: closing-names-roster
}

// noteClosed ends the last era, and adds the one that a closing entry names.
func (n *Node) noteClosed(at voting.Point, data []byte, commit voting.Certificate) {
	last := &n.eras[len(n.eras)-1]
	last.closedBy = commit
	var next closing
	if err := decode(data, &next); err != nil {
		n.halt(fmt.Errorf("closing entry %d: %w", at.Index, err))
	}
	n.eras = append(n.eras, era{Generation: voting.Generation{Number: last.Number + 1, Root: at, Roster: next.Roster, Leader: next.Leader}})
}

// closeGeneration follows the commit of a closing entry. It writes the entry again with that commit, for keepers that come later.
func (n *Node) closeGeneration() {
	old, end := n.state, *n.chain.at(n.committed)
	data := n.dataAt(n.committed)
	n.noteClosed(end.point, data, old.Commit)
	if n.err != nil {
		return
	}
	next := n.eras[len(n.eras)-1].Generation
	n.state = voting.Start(next)
	n.enterGeneration()
	n.chain.put(end.step, n.writes+1, data)
	entry := storedEntry{Kind: Closing, Stamp: end.Stamp, EndsBlock: true, Data: data, ClosedBy: old.Commit}
	n.persistGeneration(Write{first: n.committed, entries: []storedEntry{entry}})
	// A leader that was replaced while its closing was under way must not come back by it.
	if last := old.Generation.LeaderOf(old.CommitHead().View); last != next.Leader && next.Has(last) { // guard: closing-restores-no-leader
		n.view.grudge = "it was replaced before its closing block was committed"
	} else if next.Leader == n.cfg.ID {
		n.view.ledFrom = n.writes
	}
	if !slices.Equal(next.Roster, old.Generation.Roster) {
		n.cfg.Logger.Info("the keepers changed", "members", next.Roster)
	}
	n.judgeLeader()
}

// enterGeneration drops all that was known of the one before. The state is the new one's.
func (n *Node) enterGeneration() {
	for _, id := range n.roster() {
		n.link(id)
	}
	for _, l := range n.links {
		l.complaint, l.leave, l.lock = nil, nil, nil
	}
	n.owed, n.ballots = nil, ballots{}
	n.held, n.heldBy, n.fetching.commit = n.state.Generation.HeadOf(nil), nil, nil
	n.listRuns()
	n.enterView()
}

// commitOf returns the latest commit that this node has of a generation, or nil.
func (n *Node) commitOf(generation uint64) voting.Certificate {
	if generation == n.state.Generation.Number {
		return n.state.Commit
	}
	if i := slices.IndexFunc(n.eras, func(e era) bool { return e.Number == generation }); i >= 0 {
		return n.eras[i].closedBy
	}
	return nil
}
