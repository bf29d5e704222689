package replica

import "slices"

// An election and a commit each take a write on a majority of disks, so no fixed timeout suits slow ones.
// Keepers tell each other how their writes go, and nobody starts an election that could end no sooner.

// slowWriteTicks is the least time of a write that the others hear of.
const slowWriteTicks = beatTicks

// writes is how a node's disk has lately done.
type writes struct {
	// pending are handed out and not yet durable, and promises are those of them that hold a term or a vote.
	pending, promises int
	// writtenTick is when the disk last made progress or was idle, and promiseTick when it last had no promise to store.
	writtenTick, promiseTick int64
	// The last slow write took slowTicks. That is remembered for as long again, until forgetTick.
	slowTicks, forgetTick int64
}

func (w *writes) tick(now int64) {
	if w.pending == 0 {
		w.writtenTick = now
	}
	if w.promises == 0 {
		w.promiseTick = now
	}
}

func (w *writes) begin(write Write) {
	w.pending++
	if write.promise {
		w.promises++
	}
}

func (w *writes) end(write Write, now int64) {
	if took := now - w.writtenTick; took >= slowWriteTicks {
		w.slowTicks, w.forgetTick = took, now+took
	}
	w.pending, w.writtenTick = w.pending-1, now
	if write.promise {
		w.promises--
	}
}

// writeTicks is how long this node's writes take at present, or 0 if they are quick.
func (n *Node) writeTicks() (ticks int64) {
	if n.ticks < n.writes.forgetTick {
		ticks = n.writes.slowTicks
	}
	if waited := n.ticks - n.writes.writtenTick; waited >= slowWriteTicks {
		ticks = max(ticks, waited)
	}
	return ticks
}

// storesVote reports whether a keeper is slow to store a term or a vote. Its next vote would wait behind that.
func (n *Node) storesVote(l *link) bool {
	if l == n.self {
		return n.writes.promises > 0 && n.ticks-n.writes.promiseTick >= slowWriteTicks
	}
	return l.progress.storesVote
}

// quorumWriteTicks is how long a write takes on the quickest majority. No other leader could commit sooner.
func (n *Node) quorumWriteTicks() int64 {
	var ticks []int64
	for _, id := range n.voters() {
		if l := n.link(id); l == n.self {
			ticks = append(ticks, n.writeTicks())
		} else if n.live(l) {
			ticks = append(ticks, l.progress.writeTicks)
		}
	}
	if len(ticks) < n.majority() {
		return 0
	}
	slices.Sort(ticks)
	return ticks[n.majority()-1]
}
