package replica

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A follower whose proposal the leader has left out sends it to the other followers, as a plea. Each proposes it too, and so
// sees for itself what the leader does with it. A sound leader logs it at once, so a false plea holds nothing up.
// See journal/censored-posts.md.

const (
	// pleadTicks is the least that a proposal waits before its follower pleads for it.
	pleadTicks = ticksASecond / 2
	// A keeper that has taken a plea proposes it every repeatPleaTicks, for at most pleaTicks.
	repeatPleaTicks = ticksASecond
	pleaTicks       = 15 * ticksASecond
	// maxPleaBytes bounds what it takes from one keeper in pleaTicks. Each plea counts for at least maxSmallBytes.
	maxPleaBytes = 2 << 20
)

// plea is another follower's proposal.
type plea struct {
	from      uint64
	data      []byte
	hash      digest
	committed bool
	// It was taken at tick, which is recordMs in record time.
	tick, recordMs int64
}

// isLeftOut reports whether the leader has had a proposal and not logged it. A later one or a probe behind it shows that.
func (all *offers) isLeftOut(o *offered, now, returnedTick int64) bool {
	overtaken := *all.newestLike(o) > o.firstTick
	return o.index == 0 && now-o.firstTick >= pleadTicks && (overtaken || returnedTick > all.unexcusedSince(o))
}

// plead sends the other followers each of this one's proposals that the leader has left out, once.
func (n *Node) plead(leader *link) {
	all := &n.following.conduct.offers
	due := slices.DeleteFunc(slices.Collect(maps.Values(all.byHash)), func(o *offered) bool {
		return o.pleaded || o.isPlea || !all.isLeftOut(o, n.ticks, leader.path.returnedTick)
	})
	slices.SortFunc(due, func(a, b *offered) int { return cmp.Compare(a.number, b.number) })
	for _, o := range due {
		o.pleaded = true
		for _, l := range n.workingVoters() {
			if l != leader {
				n.send(l.id, Message{kind: kindPlea, plea: o.data})
			}
		}
	}
}

func (n *Node) takePlea(from *link, m Message) {
	p := plea{from: from.id, data: m.plea, hash: m.payloads[0], tick: n.ticks, recordMs: n.Now()}
	size := p.size()
	for _, other := range n.pleas {
		if other.from == from.id {
			size += other.size()
		}
	}
	if size > maxPleaBytes {
		return
	}
	if n.self.standing == current && n.isMember(from.id) && !n.hasPlea(p.hash) && n.charge(&from.reputation.proposed, pleaWeight*int64(p.size())) {
		n.pleas = append(n.pleas, p)
		n.proposePlea(p)
	}
}

func (p plea) size() int { return max(len(p.data), maxSmallBytes) }

func (n *Node) hasPlea(hash digest) bool {
	return slices.ContainsFunc(n.pleas, func(p plea) bool { return p.hash == hash })
}

// proposePlea makes a new entry each time, as a stamp is written into it.
func (n *Node) proposePlea(p plea) {
	n.propose([]*pb.Entry{{Data: frame(formatProposal, 0, p.data)}})
}

func (n *Node) tickPleas() {
	if n.leader != raft.None && n.role != raft.StateLeader {
		n.plead(n.link(n.leader))
	}
	n.pleas = slices.DeleteFunc(n.pleas, func(p plea) bool { return n.ticks-p.tick >= pleaTicks })
	for _, p := range n.pleas {
		if !p.committed && (n.ticks-p.tick)%repeatPleaTicks == 0 {
			n.proposePlea(p)
		}
	}
}

// endPleas takes a committed entry.
func (n *Node) endPleas(e *pb.Entry) {
	entry, ok := proposalOf(e)
	for i := range n.pleas {
		p := &n.pleas[i]
		p.committed = p.committed || ok && bytes.Equal(p.data, entry.Data)
	}
}

// pleadedAt returns the record time of the oldest plea that is not committed, or zero.
func (n *Node) pleadedAt() int64 {
	for _, p := range n.pleas {
		if !p.committed {
			return p.recordMs
		}
	}
	return 0
}
