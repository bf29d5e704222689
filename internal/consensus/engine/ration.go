package engine

// Each keeper has two rations of the log, so that none can fill the others' disks or memory. One is of entries, which the
// archive keeps for good. The other is of blocks, since a disk pads each sync to a page until the next snapshot.
// Both refill with the useful part of the log, so they grow with the network. See journal/price-of-a-block.md.

const (
	// rationBytes is four times the posts that a keeper has under way.
	rationBytes = 64 << 20
	// A keeper takes no more posts once it has spent postsBytes of its own ration. Those that it has taken, and
	// what it says of itself, may go on to ownBytes. The rest allows for keepers that have applied less than it has.
	postsBytes, ownBytes = rationBytes / 2, rationBytes * 7 / 8
	// markBytes is what an entry takes beside its data, on the disk and in memory.
	markBytes = 256
	// Each tick refills a ration by refillBytes, for what a keeper says of itself.
	refillBytes = 8 << 10 / second

	// rationBlocks is refilled whole by each snapshot, and by one block in blockTicks.
	rationBlocks = 2048
	// blockTicks is thus the longest that a batch waits for a block. It must leave time for a commit, or keepers would complain.
	blockTicks = remindTicks
	// blockPrice is large, so that it can be divided among ticks and among keepers.
	blockPrice = 1000 * blockTicks

	// Each useful entry refills both by usefulRefill times its price, since any keeper may have been given the same posts, and have repeated them.
	usefulRefill = 2
	// What a keeper passes on counts passOnWeight times, so that it leaves that keeper half of its own ration.
	passOnWeight = 2
)

// cost is what an entry is charged.
func (l Link) cost() int64 { return int64(l.Size) + markBytes }

func (i Item) cost() int64 { return i.Link(0, false).cost() }

// allowance is a bucket that refills as some counter rises. It holds the count at which it is full again.
type allowance int64

func (a allowance) spent(now int64) int64 { return max(int64(a)-now, 0) }

// take spends from the bucket, unless too little is left.
func (a *allowance) take(now, size, cost int64) bool {
	spent := a.spent(now) + cost
	if spent > size {
		return false
	}
	*a = allowance(now + spent)
	return true
}

// ration is what a keeper may still make this one store in some role.
type ration struct{ bytes, blocks allowance }

// price is an amount of both rations. A block counts as blockPrice.
type price struct{ bytes, blocks int64 }

// refills counts by how much each ration has been refilled.
type refills price

func (r *refills) tick() {
	r.bytes += refillBytes
	r.blocks += blockPrice / blockTicks
}

// applied takes the useful bytes of an entry.
func (r *refills) applied(useful int) {
	if useful > 0 {
		r.bytes += usefulRefill * (int64(useful) + markBytes)
		r.blocks += usefulRefill * blockPrice
	}
}

func (r *refills) snapshot() { r.blocks += rationBlocks * blockPrice }

// charge spends a price, unless too little is left of either ration.
func (n *Node) charge(r *ration, p price) bool {
	after := *r
	if !after.bytes.take(n.refills.bytes, rationBytes, p.bytes) || !after.blocks.take(n.refills.blocks, rationBlocks*blockPrice, p.blocks) {
		return false
	}
	*r = after
	return true
}

// proposersCost is what a keeper is charged for an item that it sends, by the others and by itself.
func (n *Node) proposersCost(from *link, item Item) int64 {
	if from.id == n.viewLeader() {
		return item.cost() / int64(len(n.roster())) // it passes on for every keeper
	}
	return item.cost()
}

func (n *Node) chargeProposer(from *link, item Item) bool {
	limit := int64(rationBytes)
	if from == n.self {
		limit = ownBytes
	}
	return from.submitted.bytes.take(n.refills.bytes, limit, n.proposersCost(from, item))
}

// refund is for an item that was given up before any block had it. A stall would otherwise use up sound keepers' rations.
func (n *Node) refund(p *pending) { p.from.submitted.bytes -= allowance(p.charged) }

func (n *Node) isOverRation() bool { return n.self.submitted.bytes.spent(n.refills.bytes) > postsBytes }

// chargePassedOn charges a block too, since the leader may charge this keeper one for the item.
func (n *Node) chargePassedOn(p *pending) bool {
	return n.charge(&p.from.passedOn, price{passOnWeight * p.cost(), passOnWeight * blockPrice})
}

// chargeBlock has one keeper whose batch waits pay for the leader's next block. The others' batches go along.
func (n *Node) chargeBlock() bool {
	for p := range n.offerable {
		if p.Kind == Batch && n.charge(&p.from.submitted, price{blocks: blockPrice}) {
			return true
		}
	}
	return false
}

// chargeLeader holds a leader to all keepers' rations together, and to twice the pace at which a sound one closes generations.
func (n *Node) chargeLeader(o *offer) bool {
	leader, keepers := n.link(n.viewLeader()), int64(len(n.roster()))
	closed := leader.closed
	if o.Links[len(o.Links)-1].Kind == Closing && !closed.take(n.ticks, closingBurstTicks, closingTicks/2) {
		return false
	}
	if !n.charge(&leader.offered, price{o.cost() / keepers, blockPrice / keepers}) { // guard: leaders-ration
		return false
	}
	leader.closed = closed
	return true
}
