package engine

import (
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

// A quorum has locked whatever is committed, and no sound keeper's lock ever falls below that. So a read asks a majority of
// sure keepers for their locks, and waits until it has applied a commit that ranks as high. No leader has a say in it.

const (
	readRetryTicks = 4 // an unanswered round is repeated after this long
	readFailTicks  = 2 * second
	// lastWordTicks is how long a read waits for one answer more than a majority.
	lastWordTicks = second / 2
	// These bound what waits for a stalled commit, and for a stalled Machine.
	maxOpenExtents, maxUnappliedRounds = 64, 1 << 16
)

// reads numbers the rounds of inquiries. The answer to a round serves every earlier one, so reads share rounds and a lost round needs no bookkeeping.
type reads struct {
	wanted, asked, confirmed uint64
	done, failed             uint64
	askedTick                int64
	waitingTick              int64 // since when a round has waited in vain
	// bare is a round that only a bare majority has confirmed, since bareTick.
	bare     uint64
	bareTick int64
	// givenUp is the last round that ended on a bare majority. A keeper that has confirmed none since is not waited for.
	givenUp uint64
	// unapplied are confirmed rounds, oldest first.
	unapplied []confirmation
}

// confirmation is a round that is done once an index is applied.
type confirmation struct{ round, index uint64 }

// inquiry is what one keeper has told this node's reads.
type inquiry struct {
	// answered is the latest round that it has answered, and confirmed the latest whose lock the node's commit has reached.
	answered, confirmed uint64
	open                []Extent
}

// Read starts a quorum read and returns its number. Once Output.ReadsDone
// reaches it, all that was committed before the call is applied here.
func (n *Node) Read() (uint64, error) {
	if n.isRecovering() {
		return 0, consensus.ErrRecovering
	}
	if n.Leader() == 0 {
		return 0, consensus.ErrNoLeader
	}
	r := &n.reads
	if !r.isWaiting() {
		r.waitingTick = n.ticks
	}
	r.wanted = r.asked + 1 // guard: read-asks-afresh
	return r.wanted, nil
}

func (r *reads) isWaiting() bool { return r.wanted > max(r.confirmed, r.failed) }

func (n *Node) askRound() {
	r := &n.reads
	r.asked++
	r.askedTick = n.ticks
	inquiry := &Inquiry{r.asked}
	for _, id := range n.roster() {
		if l := n.link(id); l == n.self {
			n.takeExtent(l, l.standing, n.extent(l, r.asked))
		} else {
			n.send(l, inquiry)
		}
	}
}

func (n *Node) extent(asker *link, round uint64) *Extent {
	return &Extent{For: asker.run, Round: round, Generation: n.state.Generation.Number, Lock: n.state.LockHead()} // guard: extent-is-lock
}

func (n *Node) takeExtent(from *link, as Standing, e *Extent) {
	q := &from.inquiry
	if e.For != n.self.run { // guard: extent-is-for-this-run
		return
	}
	if as < Vouched { // guard: extent-is-sure
		return
	}
	if e.Round > q.answered && e.Round <= n.reads.asked {
		q.answered, q.open = e.Round, append(q.open[:min(len(q.open), maxOpenExtents)], *e)
	}
}

// hasReached reports whether the node holds a commit that ranks as high as a lock. It then also holds any closing that the lock follows.
func (n *Node) hasReached(generation uint64, lock voting.Head) bool {
	own := n.state.Generation.Number
	return generation < own || generation == own && !n.held.Below(lock) // guard: read-reaches-lock
}

// roundOf returns the latest round that a number of the roster's keepers have reached.
func (n *Node) roundOf(keepers int, reached func(*inquiry) uint64) uint64 {
	rounds := make([]uint64, 0, 8)
	for _, id := range n.roster() {
		rounds = append(rounds, reached(&n.link(id).inquiry))
	}
	slices.Sort(rounds)
	return rounds[len(rounds)-keepers]
}

// confirmedBy takes in the extents that the node has reached.
func (n *Node) confirmedBy(q *inquiry) uint64 {
	for i, e := range slices.Backward(q.open) {
		if n.hasReached(e.Generation, e.Lock) {
			q.confirmed, q.open = e.Round, q.open[i+1:]
			break
		}
	}
	return q.confirmed
}

// confirmedRound returns the latest round that a majority confirms. Two majorities of an odd roster may share
// only a liar. So while one more keeper is near enough to answer in time, the read waits a little for it too.
func (n *Node) confirmedRound() uint64 {
	r, g := &n.reads, n.state.Generation
	round := n.roundOf(g.Majority(), n.confirmedBy) // guard: read-needs-majority
	mayAnswer := func(l *link) bool {
		isNear := n.isRecent(l) && l.tripTicks() <= n.patience.tripTicks+lastWordTicks
		return l.standing >= Vouched && isNear && l.inquiry.confirmed >= r.givenUp
	}
	if len(g.Roster)%2 == 0 || n.count(g.Roster, mayAnswer) <= g.Majority() {
		return round
	}
	if r.bare <= r.confirmed {
		r.bare, r.bareTick = round, n.ticks
	}
	if n.ticks-r.bareTick >= lastWordTicks {
		r.givenUp = r.bare
		return r.bare
	}
	return n.roundOf(g.Majority()+1, n.confirmedBy) // guard: read-hears-one-more
}

func (n *Node) finishReads() {
	r := &n.reads
	if r.isWaiting() {
		answered := n.roundOf(n.state.Generation.Majority(), func(q *inquiry) uint64 { return q.answered })
		if r.wanted > r.asked && max(answered, r.failed) >= r.asked {
			n.askRound()
		}
		if round := n.confirmedRound(); round > r.confirmed {
			r.confirmed, r.waitingTick = round, n.ticks
			r.unapplied = append(r.unapplied[:min(len(r.unapplied), maxUnappliedRounds)], confirmation{round, n.held.Index})
		}
	}
	for len(r.unapplied) > 0 && r.unapplied[0].index <= n.applying.applied { // guard: read-waits-for-apply
		r.done, r.unapplied = r.unapplied[0].round, r.unapplied[1:]
	}
}

func (n *Node) tickReads() {
	r := &n.reads
	switch {
	case !r.isWaiting():
	case n.ticks-r.waitingTick > readFailTicks:
		r.asked = max(r.asked, r.wanted)
		r.failed = r.asked
	case n.ticks-r.askedTick >= readRetryTicks:
		n.askRound()
	}
}
