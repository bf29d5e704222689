package replica

import (
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
)

// The log ends at the entry after which the Machine says so, and package engine goes on from there. Raft still runs until
// that engine has a snapshot, so that the other keepers can reach the end too. Whatever it commits meanwhile is void:
// the Machine never sees it, and it changes no member. The log is never compacted at its end.

type ending struct {
	// last is the log's last entry, once that is applied. It has its State once the Machine has stored that.
	last *consensus.Origin
	tick int64
	// sure is as in consensus.Bequest.
	sure bool
}

func (n *Node) hasEnded() bool { return n.ending.last != nil }

// noteEnd takes a batch that is not void.
func (n *Node) noteEnd(b Batch) {
	if incarnation, ok := rejoinOf(b.entry); ok && incarnation == n.self.incarnation {
		n.ending.sure = true
	}
	if b.result.isLast {
		at, _ := n.chain.at(b.lastIndex())
		roster := slices.Sorted(slices.Values(n.voters()))
		n.ending.last, n.ending.tick = &consensus.Origin{Index: b.lastIndex(), Hash: at.hash, Stamp: at.stamp, Roster: roster}, n.ticks
	}
}

// untilEnd leaves the void entries out of a count.
func (n *Node) untilEnd(index uint64) uint64 {
	if n.hasEnded() {
		return min(index, n.ending.last.Index)
	}
	return index
}

// Bequest returns what the next engine needs of this one.
func (n *Node) Bequest() consensus.Bequest {
	b := consensus.Bequest{
		Whole: n.self.standing > wiped, Disk: n.disk, Sure: n.ending.sure, Voters: n.voters(), Time: n.time.Knowledge(),
		Busy: n.applied < n.hard.GetCommit(), Forkers: n.convicted(),
	}
	if n.hasEnded() {
		b.Busy = n.ending.last.State == nil
	}
	if n.hasEnded() && !b.Busy {
		b.Origin = new(*n.ending.last)
	}
	return b
}

// waitingToEnd explains a handover that takes long.
func (n *Node) waitingToEnd() string {
	switch {
	case !n.hasEnded() || n.ticks-n.ending.tick <= stalledTicks:
		return ""
	case n.ending.last.State == nil:
		return "this keeper is storing the last epoch on Raft, and will then change to signed votes"
	}
	return "this keeper has stored the last epoch on Raft, and changes to signed votes once another keeper has too"
}
