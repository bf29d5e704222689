package engine

import (
	"kestrelgrid.example/assay/internal/consensus/voting"
)

const (
	// A block takes no further batch once it has blockBytes.
	blockBytes    = 4 << 20
	maxBlockLinks = 1024
	// No block is offered or stored on top of this much that is uncommitted.
	windowBytes  = 32 << 20
	windowBlocks = 128
	resendTicks  = 2 * beatTicks
	// Over thin links blocks are thinBlockTicks apart, since the votes on each take some kilobytes of every link.
	thinBlockTicks = 3
)

// mayExtend reports whether a block could follow the tip now.
func (n *Node) mayExtend() bool {
	s := &n.state
	if !s.Begun || !n.isVoter() || !n.chain.holds(s.Tip) || s.Tip.Index < n.committed || n.unwrittenBytes > maxUnwrittenBytes {
		return false
	}
	tip, committed := n.chain.at(s.Tip.Index), n.chain.at(n.committed)
	if tip.Kind == Closing && s.Tip != s.Generation.Root { // guard: nothing-follows-closing
		return false
	}
	return n.uncommittedBytes() < windowBytes && tip.blocks-committed.blocks < windowBlocks
}

func (n *Node) uncommittedBytes() int64 {
	return n.chain.at(n.state.Tip.Index).costs - n.chain.at(n.committed).costs
}

// offerBlocks orders the pool into blocks. It does not wait for earlier ones to commit. But while two
// wait for its own disk, it offers one a tick, so that a busy log gets fewer and fuller blocks.
func (n *Node) offerBlocks() {
	v := &n.view
	if n.isThin && n.ticks-v.offerTick < thinBlockTicks {
		return
	}
	for n.leads() && n.mayExtend() && (v.lastOffers[0] <= n.written || v.offerTick < n.ticks) {
		draft, ok := n.draft(voting.Statement{Kind: voting.Offer, View: n.state.View, After: n.state.Tip.Index})
		if !ok {
			return
		}
		items, stamp := n.nextBlock()
		if len(items) == 0 {
			return
		}
		n.offer(draft, items, stamp)
	}
}

// nextBlock returns the items of a closing block, or else some batches, or none. A closing block needs no clock.
// Batches go first in a new generation, or a keeper that asks to rejoin without end would leave them no turn.
func (n *Node) nextBlock() (items []Item, stamp int64) {
	if n.state.Tip == n.state.Generation.Root { // guard: batches-between-closings
		if items, stamp := n.nextBatches(); len(items) > 0 {
			return items, stamp
		}
	}
	if items := n.nextClosing(); len(items) > 0 {
		return items, n.chain.at(n.state.Tip.Index).Stamp
	}
	return n.nextBatches()
}

func (n *Node) nextBatches() (items []Item, stamp int64) {
	if !n.pool.changed {
		return nil, 0
	}
	items = n.unlogged(Batch)
	if len(items) == 0 {
		n.pool.changed = false
		return nil, 0
	}
	now, agreed := n.time.Read()
	if !agreed || n.ticks-n.view.enteredTick <= liveTicks && n.time.MayLearnCount() { // guard: stamp-by-agreed-time
		return nil, 0
	}
	if !n.chargeBlock() { // guard: block-has-a-payer
		n.pool.changed = false
		return nil, 0
	}
	stamp, first := n.time.NextStamp(now)
	n.beatsDue = n.beatsDue || first
	return items, stamp
}

func (n *Node) offer(draft voting.Vote, items []Item, stamp int64) {
	o := &offer{Offer: Offer{Parent: n.state.Tip}, cameTick: n.ticks}
	for i, item := range items {
		o.Links = append(o.Links, item.Link(stamp, i == len(items)-1))
	}
	if last := items[len(items)-1]; last.Kind == Closing {
		o.Closing = last.Data
		n.fetching.keep(last)
	}
	o.stretch = newStretch(o.Parent, o.Links)
	draft.Block = o.end()
	o.checked = n.sign(draft)
	o.Vote = o.checked.Vote()
	n.broadcast(&o.Offer)
	n.storeBlock(o)
	v := &n.view
	v.lastOffers, v.offerTick = [2]uint64{v.lastOffers[1], n.writes}, n.ticks
}

// resendOffers repeats the uncommitted offers that a keeper has lacked in two beats, though they have had time to reach it.
func (n *Node) resendOffers(to *link, earlier Beat) {
	b := &to.beat
	if !n.leads() || b.View != n.state.View || b.Offered != earlier.Offered || n.ticks < to.resendTick {
		return
	}
	trip := min(to.tripTicks(), second)
	for _, o := range n.view.taken {
		if o.end().Index > max(b.Offered, n.committed) && n.ticks-o.cameTick >= trip {
			n.send(to, &o.Offer) // guard: resend-offers
			to.resendTick = n.ticks + resendTicks + trip
		}
	}
}
