package engine

import (
	"slices"

	"kestrelgrid.example/assay/internal/consensus/voting"
)

// A block commits only once a quorum holds its batches, and all later blocks wait behind it. On thin links a large batch takes
// many seconds to get there. So keepers tell each other which ones they hold, and a leader orders one, and is blamed
// for not doing so, only once a majority has it. Small batches travel as fast as offers do.

func (i Item) isLarge() bool { return len(i.Data) > maxUrgentItemBytes }

// holdings lists the oldest large items of each keeper that this one has in its pool, and is not about to give up.
func (n *Node) holdings() *Holds {
	m, listed := new(Holds), map[*link]int{}
	for _, p := range n.pool.items {
		isLeaving := p.reminded != nil && n.isOverdue(p.dueSince(), abandonTicks-commitTicks)
		if p.isLarge() && !isLeaving && listed[p.from] < maxAskedItems/len(n.links) {
			listed[p.from]++
			m.Items = append(m.Items, p.digest)
		}
	}
	return m
}

// takeHolds keeps the earlier word on items that are in a block, since the sender may have committed them first.
func (n *Node) takeHolds(from *link, m *Holds) {
	holds := map[voting.Digest]bool{}
	for digest := range from.holds {
		if p := n.pool.byHash[digest]; p != nil && n.isTaken(p.Item) {
			holds[digest] = true
		}
	}
	for _, digest := range m.Items {
		holds[digest] = true
	}
	from.holds, n.pool.changed = holds, true
}

// noteLacking takes an entry that is just committed. A keeper that lacks it can store nothing more until it has fetched it.
func (n *Node) noteLacking(m *mark) {
	for _, l := range n.links {
		if m.Size > maxUrgentItemBytes && l != n.self && !l.holds[m.Item] {
			l.lacksThrough = m.point.Index
		}
	}
}

// holdersAmong returns those of some keepers that hold an item of the pool.
func (n *Node) holdersAmong(ids []uint64, p *pending) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return id != n.cfg.ID && !n.link(id).holds[p.digest] })
}

// tickSpread repeats this keeper's holdings, and notes which large items a majority has come to hold.
func (n *Node) tickSpread() {
	if n.ticks%beatTicks == 1 {
		held := n.holdings()
		if len(held.Items) > 0 || n.pool.toldHoldings {
			n.broadcast(held) // guard: repeat-holdings
		}
		n.pool.toldHoldings = len(held.Items) > 0
	}
	for _, p := range n.pool.items {
		if p.spread == nil && len(n.holdersAmong(n.roster(), p)) >= n.state.Generation.Majority() {
			p.spread = new(n.moment())
		}
	}
}

// spreadTicks is how much longer the leader may take over a large item. While bytes arrive, it may have yet to get the item, or wait for other keepers to.
// Otherwise it may still count a holder fewer than this keeper, by a liar's word, and put off spreading the item while bytes arrive there.
func (n *Node) spreadTicks() int64 {
	if n.isReceiving() {
		return pauseTicks
	}
	return remindAnywayTicks
}

// offerable yields the items that no block has yet: the small ones, so that no burst holds them up,
// and then the large ones for as long as one majority holds the whole chain with them.
func (n *Node) offerable(yield func(*pending) bool) {
	isBehind := func(id uint64) bool { return n.link(id).beat.Committed < n.link(id).lacksThrough }
	abreast := slices.DeleteFunc(slices.Clone(n.roster()), isBehind)
	holders, majority := abreast, n.state.Generation.Majority()
	var large []*pending
	for _, p := range n.pool.items {
		switch taken := n.isTaken(p.Item); {
		case p.isLarge() && taken:
			holders = n.holdersAmong(holders, p)
		case p.isLarge():
			large = append(large, p)
		case !taken && !yield(p):
			return
		}
	}
	for _, p := range large {
		fewer := n.holdersAmong(holders, p)
		if len(fewer) >= majority { // guard: offer-what-is-held
			holders = fewer
			if !yield(p) {
				return
			}
		} else if len(n.holdersAmong(abreast, p)) >= majority {
			return // another majority holds it, so it is next once the rest are committed
		}
	}
}
