package replica

import (
	"slices"
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Each keeper has a ration of the log, so that none can fill the others' disks. A leader holds proposers to theirs, and
// followers hold their leader to all of them together. Rations refill with the useful part of the log, so they grow with
// the network. See journal/bugs/88c-one-keeper-filled-disks.md.

const (
	// rationBytes is four times the posts that a keeper has under way.
	rationBytes = 64 << 20
	// Each tick refills a ration by refillBytes, for what a keeper says of itself.
	refillBytes = 8 << 10 / ticksASecond
	// Each useful byte refills it by usefulRefill, since any keeper may have been given the same post, and have repeated it.
	usefulRefill = 2
	// A plea counts pleaWeight times, so that it leaves the keeper that proposes it half of its own ration.
	pleaWeight = 2
	// entryOverhead is about what an entry takes on the disk beside its data.
	entryOverhead = 32
)

// charge takes bytes from a ration, unless too few are left.
func (n *Node) charge(ration *allowance, bytes int64) bool {
	fits := ration.covers(n.refilled, rationBytes, bytes)
	if fits {
		ration.spend(n.refilled, bytes)
	}
	return fits
}

func costOf(entries []*pb.Entry) int64 { return int64(sizeOf(entries) + len(entries)*entryOverhead) }

// holdRationed is hold for another keeper's proposals.
func (n *Node) holdRationed(from *link, b *backlog, name copyName, proposals ...*pb.Entry) {
	if n.charge(&from.reputation.proposed, costOf(proposals)) {
		n.hold(b, name, proposals...)
	} else if n.ticks >= from.reputation.warnTick {
		from.reputation.warnTick = n.ticks + 60*ticksASecond
		n.cfg.Logger.Warn("dropped proposals of a keeper that has used up its ration of the log", "keeper", from.id)
	}
}

// acceptBytes charges the leader for an append's new entries, or refuses them.
func (n *Node) acceptBytes(entries []*pb.Entry, acks []signed) bool {
	entries = entries[sort.Search(len(entries), func(i int) bool { return !n.isBacklog(entries[i], acks) }):]
	keepers := int64(max(len(n.voters()), 1))
	return n.charge(&n.link(n.following.leader).reputation.appended, costOf(entries)/keepers) || n.refuseUnconfirmed("it has used up its ration of the log")
}

// isBacklog reports whether this follower only catches up by taking an entry. Another has then charged for it.
func (n *Node) isBacklog(e *pb.Entry, acks []signed) bool {
	f := &n.following
	holdsIt := func(ack signed) bool {
		return ack.index >= e.GetIndex() && ack.keeper != f.leader && n.verify(topicAck, f.leadership, ack)
	}
	return n.reportedCommitted(e.GetIndex()) || slices.ContainsFunc(acks, holdsIt)
}
