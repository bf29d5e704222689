package engine

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

// Every keeper holds every item from when it comes until it is committed. So a block need only name its
// batches, a new leader has them all, and each keeper can tell when one is left out.

const (
	// One keeper's items in the pool are bounded by these.
	maxPendingBytes   = 128 << 20
	maxPendingItems   = 8192
	maxPendingRejoins = 2 * consensus.MaxMembers

	// The leader is reminded of an item after remindTicks, or remindAnywayTicks if the node is busy. It then has omittedTicks to commit it.
	remindTicks       = second / 2
	remindAnywayTicks = 2 * second
	omittedTicks      = 3 * second / 2
	// An item is given up if one leader has had it for abandonTicks. No second keeper misses it then, or that leader would be gone.
	abandonTicks = 15 * second
	// The Machine may look at the pool once nothing has been committed for idleTicks, which is more than a commit among far keepers takes.
	idleTicks = 4
)

// load is one keeper's part of the pool.
type load struct{ bytes, items, rejoins int64 }

func (l *load) add(item Item, count int64) {
	l.bytes += count * int64(len(item.Data))
	l.items += count
	if item.Kind == Rejoin {
		l.rejoins += count
	}
}

func (l load) hasRoom(item Item) bool {
	l.add(item, 1)
	return l.bytes <= maxPendingBytes && l.items <= maxPendingItems && l.rejoins <= maxPendingRejoins
}

// pending is an item in the pool.
type pending struct {
	Item
	// from was charged so much for it.
	from    *link
	charged int64
	// It has waited since waits: its arrival, or the last reminder.
	waits moment
	// From the first reminder on: when that was, also in record time.
	reminded   *moment
	remindedMs int64
	// spread is since when the leader could order it: its arrival if it is small, and otherwise when a majority came to hold it.
	spread *moment
	// isPreviewed is set once previews has returned it.
	isPreviewed bool
}

// dueSince takes an item that the leader has been reminded of.
func (p *pending) dueSince() moment { return p.reminded.later(*cmp.Or(p.spread, p.reminded)) }

type pool struct {
	items  []*pending // in the order in which they came
	byHash map[voting.Digest]*pending
	// rejoins counts the items of that kind.
	rejoins int
	// changed is set unless the leader has found no batch to offer since the last one came.
	changed bool
	// toldHoldings is set while the others were last told of some large item.
	toldHoldings bool
}

func (n *Node) addPending(from *link, item Item) {
	p := &n.pool
	if p.byHash == nil {
		p.byHash = map[voting.Digest]*pending{}
	}
	entry := &pending{Item: item, from: from, charged: n.proposersCost(from, item), waits: n.moment()}
	p.items, p.byHash[item.digest], p.changed = append(p.items, entry), entry, true
	if leader := n.link(n.viewLeader()); !item.isLarge() {
		entry.spread = new(n.moment())
	} else if leader != n.self {
		n.send(leader, n.holdings())
	}
	from.pending.add(item, 1)
	if item.Kind == Rejoin {
		p.rejoins++
	}
}

// drop takes an item out. A sweep must follow.
func (p *pool) drop(digest voting.Digest) {
	entry := p.byHash[digest]
	if entry == nil {
		return
	}
	delete(p.byHash, digest)
	entry.from.pending.add(entry.Item, -1)
	if entry.Kind == Rejoin {
		p.rejoins--
	}
}

func (p *pool) sweep() {
	p.items = slices.DeleteFunc(p.items, func(entry *pending) bool { return p.byHash[entry.digest] != entry })
}

func (p *pool) clear() {
	for _, entry := range p.items {
		p.drop(entry.digest)
	}
	p.sweep()
}

// lacks reports whether an item is neither in the pool nor committed after an index.
func (n *Node) lacks(digest voting.Digest, after uint64) bool {
	at := n.chain.where[digest]
	return n.pool.byHash[digest] == nil && (at <= after || at > n.committed)
}

// newBatch copies and hashes a proposal. It may run beside the Node.
func newBatch(data []byte) (Item, error) {
	if len(data) > consensus.MaxProposal {
		return Item{}, consensus.ErrTooLarge
	}
	if len(data) == 0 {
		return Item{}, errors.New("the proposal is empty")
	}
	return NewItem(Batch, bytes.Clone(data)), nil
}

// Propose offers data for the log. Success promises nothing: the caller sees its data applied, or proposes it again.
func (n *Node) Propose(data []byte) error {
	item, err := newBatch(data)
	if err != nil {
		return err
	}
	if n.Leader() == 0 {
		return consensus.ErrNoLeader
	}
	return n.submit(item)
}

// submit sends one of this keeper's items to all, unless it is on its way to being applied.
func (n *Node) submit(item Item) error {
	if !n.lacks(item.digest, n.applying.applied) {
		return nil
	}
	if !n.self.pending.hasRoom(item) || !n.chargeProposer(n.self, item) {
		return consensus.ErrOverloaded
	}
	n.addPending(n.self, item)
	n.broadcast(&Submit{item, n.committed})
	return nil
}

func (n *Node) takeSubmit(from *link, m *Submit) {
	item := m.Item
	wellFormed := item.Kind != Closing && item.Link(0, false).fitsKind()
	if !wellFormed || !n.isMember(from.id) || !n.lacks(item.digest, m.After) || !from.pending.hasRoom(item) {
		return
	}
	if n.chargeProposer(from, item) { // guard: proposers-ration
		n.addPending(from, item)
	} else {
		n.warnOf(from, "dropped proposals of a keeper that has used up its ration of the log")
	}
}

// isTaken reports whether an item is in a block that this keeper has stored in its view, and that is not committed.
func (n *Node) isTaken(item Item) bool {
	at := n.chain.where[item.digest]
	return n.state.Begun && n.committed < at && at <= n.state.Tip.Index
}

// unlogged returns a block's worth of the offerable items of one kind.
func (n *Node) unlogged(kind ItemKind) (items []Item) {
	room := min(blockBytes, windowBytes-n.uncommittedBytes())
	for p := range n.offerable {
		if room <= 0 || len(items) == maxBlockLinks-1 {
			break
		}
		if p.Kind == kind {
			items, room = append(items, p.Item), room-p.cost()
		}
	}
	return items
}

// previews returns some other keepers' batches, each once, while the log stalls and leaves the Machine idle.
func (n *Node) previews(most int) (batches [][]byte) {
	if n.ticks-n.view.committedTick < idleTicks || n.applying.applied < n.committed {
		return nil
	}
	for _, p := range n.pool.items {
		if len(batches) < most && p.Kind == Batch && p.from != n.self && !p.isPreviewed {
			batches, p.isPreviewed = append(batches, p.Data), true
		}
	}
	return batches
}

// remind tells the leader of the items that have waited long, since a faulty keeper may have kept them from it.
// It tells all of its own, so that they can complain too. A leader tells all of every item, so that a majority gets it.
func (n *Node) remind() {
	if n.committed < n.state.CommitHead().Index && n.isFetchingWell() {
		return
	}
	own, others := &Remind{After: n.committed}, &Remind{After: n.committed}
	for _, p := range n.pool.items {
		list := others
		if p.from == n.self || n.viewLeader() == n.cfg.ID {
			list = own
		}
		if n.isReminderDue(p) && len(list.Items) < maxAskedItems && n.noteReminder(p) {
			list.Items = append(list.Items, p.digest)
		}
	}
	n.pool.sweep()
	if len(own.Items) > 0 {
		n.broadcast(own) // guard: remind-all
	}
	if len(others.Items) > 0 {
		n.send(n.link(n.viewLeader()), others) // guard: remind-leader
	}
}

// isReminderDue spaces reminders by half the time that the leader has had the item, since each may have it sent again.
func (n *Node) isReminderDue(p *pending) bool {
	waited := n.ticks - p.waits.tick
	if p.reminded != nil && 2*waited < p.waits.tick-max(p.reminded.tick, n.patience.led.tick) {
		return false
	}
	mayBeOnItsWay := p.isLarge() && n.isReceiving()
	return n.patience.calm-p.waits.calm >= remindTicks && !mayBeOnItsWay || waited >= remindAnywayTicks
}

// noteReminder drops the item instead, if it is given up, or this keeper has passed on too much for its sender.
func (n *Node) noteReminder(p *pending) bool {
	p.waits = n.moment()
	if p.reminded != nil && n.isOverdue(p.dueSince(), abandonTicks) {
		if !n.isTaken(p.Item) {
			n.refund(p)
		}
		n.pool.drop(p.digest)
		return false
	}
	if p.reminded != nil {
		return true
	}
	passesOn := p.from != n.self && !n.isTaken(p.Item)
	if passesOn && !n.chargePassedOn(p) {
		n.pool.drop(p.digest)
		return false
	}
	p.reminded, p.remindedMs = new(n.moment()), n.Now()
	return true
}

func (n *Node) takeRemind(from *link, m *Remind) {
	if !m.Lacking {
		lacking := slices.DeleteFunc(slices.Clone(m.Items), func(d voting.Digest) bool { return !n.lacks(d, m.After) })
		if len(lacking) > 0 && !n.isArriving(from) { // else they may be on their way
			n.send(from, &Remind{Items: lacking, Lacking: true})
		}
		return
	}
	for _, digest := range m.Items {
		p := n.pool.byHash[digest]
		if p == nil || p.reminded == nil || p.isLarge() && n.isBusy(from) { // guard: no-repeat-behind-original
			continue
		}
		if n.mayServe(from, len(p.Data)) {
			n.send(from, &Submit{p.Item, n.committed})
		}
	}
}

// isCensoredAt reports whether some item is left out, with timeouts doubled so often.
func (n *Node) isCensoredAt(doublings uint) bool {
	return slices.ContainsFunc(n.pool.items, func(p *pending) bool { return n.isLeftOutAt(doublings, p) })
}

func (n *Node) isOwnAndOverdue(p *pending) bool {
	return p.from == n.self && n.isLeftOutAt(n.patience.doublings, p)
}

// isLeftOutAt reports whether an item is still not committed long after the leader was reminded of it.
func (n *Node) isLeftOutAt(doublings uint, p *pending) bool {
	ticks := omittedTicks
	if p.Kind == Rejoin {
		ticks += closingTicks // guard: rejoin-waits-its-turn
	}
	if p.isLarge() {
		ticks += n.spreadTicks()
	}
	needsTime := p.Kind == Batch && !n.time.Agreed() // no other leader could stamp it either
	return p.reminded != nil && p.spread != nil && !needsTime && n.isOverdueAt(doublings, p.dueSince(), ticks)
}

// pleadedAt returns the record time since which this keeper has waited for another's batch that the leader could have ordered, or zero.
func (n *Node) pleadedAt() int64 {
	for _, p := range n.pool.items {
		if p.reminded != nil && p.spread != nil && p.from != n.self && p.Kind == Batch {
			return p.remindedMs
		}
	}
	return 0
}
