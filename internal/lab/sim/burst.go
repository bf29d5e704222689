package sim

import (
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	burstBatches = 6
	burstLength  = 30 * time.Millisecond
	// burstLoss is the chance that a batch of a burst misses one keeper.
	burstLoss = 0.3
	// largeBytes is enough for a follower to send a proposal to every keeper itself.
	largeBytes = 5 << 10
)

// burst has a keeper propose large batches in quick succession, some of which miss one other keeper.
// That one then lacks a copy that the leader names, while it holds later ones. The hosts' openings
// seldom bring that about, since they are few and go to different keepers.
func (w *world) burst() {
	p := w.victim()
	if p == nil {
		return
	}
	missed := pick(w, w.operator.members...)
	w.note("burst", p.id, "with losses to", missed)
	for range burstBatches {
		w.after(w.between(0, burstLength), func() {
			wasCut := w.net.cut[p.id][missed]
			w.net.cut[p.id][missed] = wasCut || !w.calm && w.chance(burstLoss)
			p.do(p.proposeLarge)
			w.net.cut[p.id][missed] = wasCut
		})
	}
}

// proposeLarge proposes a batch unlike any other. The rules refuse its one command, so only the log is affected.
func (p *process) proposeLarge() {
	call := &pb.Command{Kind: &pb.Command_Call{Call: &pb.Call{Keeper: p.id, Claims: make([]uint32, largeBytes)}}}
	data := p.encode(&pb.Batch{Version: p.core.View().Rules(), Keeper: p.id, Nonce: p.w.rand.Uint64(), Commands: []*pb.Command{call}})
	_ = p.propose(data) // with no leader the batch is lost, and nobody waits for it
}
