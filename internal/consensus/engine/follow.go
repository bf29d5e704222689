package engine

import (
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

const (
	// maxOffers bounds both those that wait and those that are remembered.
	maxOffers = 2 * windowBlocks
	// A stamp must not be from more than lateSeconds before its offer came. A leader could otherwise hold time still.
	lateSeconds = 3
	// oldStamps is the one flaw that a sound leader's offer can gain on its way.
	oldStamps = "its stamps are behind the keepers' clocks"
)

// offer is an Offer whose signature and links have been checked.
type offer struct {
	Offer
	stretch
	// closing is the item that the offer brought, if any. It goes when the offer does.
	closing  Item
	checked  voting.Checked
	earliest recordtime.Reading
	cameTick int64
	// isResent is set if a beat of the leader's told of the block before the offer came.
	isResent bool
}

// mayHaveComeLate reports whether the offer was resent, or the leader has had a hitch since shortly before it came.
func (o *offer) mayHaveComeLate(leader *link) bool {
	return o.isResent || o.cameTick-leader.hitchTick <= steadyTicks
}

func (n *Node) takeOffer(from *link, m *Offer) {
	v, vote := &n.view, m.Vote
	if from.id != n.viewLeader() || vote.Keeper != from.id { // guard: offer-is-leaders
		return
	}
	isRepeat := func(o *offer) bool { return o.Vote.Block == vote.Block }
	if vote.Kind != voting.Offer || vote.View != n.state.View || slices.ContainsFunc(v.waiting, isRepeat) || slices.ContainsFunc(v.taken, isRepeat) {
		return
	}
	o := &offer{Offer: *m, stretch: newStretch(m.Parent, m.Links), earliest: n.time.ReadingAgo(lateSeconds*1000, n.readings[0]), cameTick: n.ticks}
	if len(m.Links) == 0 || vote.After != m.Parent.Index || vote.Block != o.end() { // guard: offer-names-links
		return
	}
	checked, ok := n.state.Generation.Check(vote, n.cfg.Keys.Verify)
	if !ok {
		return
	}
	o.checked, o.isResent = checked, from.beat.Offered >= vote.Block.Index
	n.compareOffer(checked)
	if last := m.Links[len(m.Links)-1]; last.Kind == Closing && NewItem(Closing, m.Closing).digest == last.Item {
		o.closing = Item{Closing, m.Closing, last.Item}
	}
	v.waiting = append(latest(v.waiting), o)
}

// latest makes room for one more offer.
func latest(offers []*offer) []*offer {
	return slices.Delete(offers, 0, max(len(offers)+1-maxOffers, 0))
}

// offerAfter returns the first waiting offer that follows a point, or nil.
func (v *view) offerAfter(parent voting.Point) *offer {
	if i := slices.IndexFunc(v.waiting, func(o *offer) bool { return o.Parent == parent }); i >= 0 {
		return v.waiting[i]
	}
	return nil
}

// upcoming returns the waiting offers that follow the tip without a gap.
func (n *Node) upcoming() (offers []*offer) {
	for o := n.view.offerAfter(n.state.Tip); o != nil; o = n.view.offerAfter(o.end()) {
		offers = append(offers, o)
	}
	return offers
}

func (n *Node) offeredThrough() uint64 {
	if offers := n.upcoming(); len(offers) > 0 {
		return offers[len(offers)-1].end().Index
	}
	return n.state.Tip.Index
}

// takeBlocks stores the waiting offers, in order, as far as they are sound and their batches have come.
func (n *Node) takeBlocks() {
	v := &n.view
	v.waiting = slices.DeleteFunc(v.waiting, func(o *offer) bool {
		passed := o.end().Index <= n.committed
		if passed {
			v.taken = append(latest(v.taken), o)
		}
		return passed
	})
	for n.mayExtend() {
		i := slices.IndexFunc(v.waiting, func(o *offer) bool { return n.state.MayStore(o.Vote.View, o.Parent) })
		if i < 0 {
			return
		}
		o := v.waiting[i]
		if n.mayBeEarly(o) {
			return
		}
		v.refusal, v.refused, v.refusedAt = n.findFlaw(o), o, n.state.Tip
		if v.refusal != "" || !n.chain.holds(o.Parent) || n.countAtHand(o.stretch) < len(o.steps) || !n.mayClose(o) || !n.chargeLeader(o) {
			return
		}
		if o.closing.Kind == Closing {
			n.fetching.keep(o.closing) // until it is stored
		}
		v.waiting = slices.Delete(v.waiting, i, i+1)
		n.storeBlock(o)
	}
}

// mayBeEarly gives a stamp that is ahead a moment, since the leader may only have been the first to see the clocks jump.
func (n *Node) mayBeEarly(o *offer) bool {
	stamp := o.Links[0].Stamp
	return n.ticks-o.cameTick < second/2 && stamp > n.chain.at(n.state.Tip.Index).Stamp && !n.time.Believes(stamp)
}

// storeBlock is the first round, for the leader and its followers alike.
func (n *Node) storeBlock(o *offer) {
	n.state.Store(o.Parent, o.Vote.Head())
	n.store(o.stretch)
	n.view.taken = append(latest(n.view.taken), o)
	n.actOnQuorum(voting.Statement{Kind: voting.Stored, View: n.state.View, Block: o.end()}) // the others may have been quicker
}

// findFlaw says why an offer that follows the tip must not be stored, if so. A block that has a certificate is never checked again.
func (n *Node) findFlaw(o *offer) string {
	last, parent := o.Links[len(o.Links)-1], n.chain.at(n.state.Tip.Index)
	closes := last.Kind == Closing
	switch {
	case !isWellFormed(o): // guard: block-shape
		return "its block is malformed"
	case last.Stamp < parent.Stamp: // guard: block-stamp-falls
		return "its stamps fall"
	case closes && last.Stamp != parent.Stamp:
		return "it has stamped a closing block"
	case closes:
		return ""
	case n.time.Predates(last.Stamp, o.earliest): // guard: block-stamp-is-old
		return oldStamps
	case last.Stamp > parent.Stamp && !n.believes(last.Stamp): // guard: block-stamp-ahead
		return "its stamps are ahead of the keepers' clocks"
	}
	return ""
}

// isWellFormed reports whether a block is some batches, or any rejoins and then a closing, all with one stamp.
func isWellFormed(o *offer) bool {
	last, body := o.Links[len(o.Links)-1], Batch
	if last.Kind == Closing {
		body = Rejoin
	}
	misfit := func(l Link) bool { return l.Kind != body || !l.fitsKind() || l.Stamp != last.Stamp || l.EndsBlock }
	if last.Kind == Rejoin || !last.EndsBlock || !last.fitsKind() || slices.ContainsFunc(o.Links[:len(o.Links)-1], misfit) {
		return false
	}
	return o.cost() <= 2*consensus.MaxProposal
}

// believes reports whether record time can have reached a stamp. A keeper that has restarted may have forgotten fast clocks
// by which a certified block was stamped, and then takes that block's word. It does so once, and only for a stamp
// that is further ahead than sound keepers differ, or a faulty leader could run time up.
func (n *Node) believes(stamp int64) bool {
	if n.time.Believes(stamp) {
		return true
	}
	certified := n.chain.at(max(n.state.LockHead().Index, n.committed))
	if n.trustedStamp || certified == nil || n.time.Believes(certified.Stamp-2*recordtime.StampToleranceMs) {
		return false
	}
	n.trustedStamp = true
	n.time.Trust(certified.Stamp)
	return n.time.Believes(stamp)
}
