package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const readInterval = 100 * time.Millisecond

// read makes a quorum read at some keeper. Whatever any keeper had applied
// when it began, a client may have seen, so the answer must include it.
func (w *world) read() {
	running := w.running()
	if len(running) == 0 {
		return
	}
	p := pick(w, running...)
	p.do(func() {
		number, err := p.node.Read()
		if err != nil {
			return
		}
		index, facts := w.auditor.ledger.View().Index(), len(w.auditor.facts)
		p.reads = append(p.reads, pendingRead{number, func() {
			w.counts["quorum read"]++
			if p.applied < index {
				w.fail("P4", "a quorum read at keeper %d ended at entry %d, though entry %d was applied before it began", p.id, p.applied, index)
			} else if facts > 0 {
				w.checkFact(p, w.rand.IntN(facts))
			}
		}})
	})
}

func (w *world) checkFact(p *process, seq int) {
	facts, err := p.core.Facts(uint64(seq), 1)
	if err != nil || len(facts) != 1 || !proto.Equal(facts[0], w.auditor.facts[seq]) {
		w.fail("P4", "keeper %d gives fact %d as %v, not %v: %v", p.id, seq, facts, w.auditor.facts[seq], err)
	}
}

// checkArchive compares all that a keeper has archived with the true record.
func (w *world) checkArchive(p *process) {
	for _, want := range w.auditor.settled[:p.core.Position().Archived] {
		epoch, err := p.core.Epoch(want.Number())
		if err != nil {
			w.fail("P4", "keeper %d has lost epoch %d: %v", p.id, want.Number(), err)
			return
		}
		facts, err := epoch.Facts(want.Before().GetFactCount(), len(want.Facts())+1)
		if err != nil || !slices.EqualFunc(facts, want.Facts(), func(a, b *pb.Fact) bool { return proto.Equal(a, b) }) {
			w.fail("P4", "keeper %d has other facts for epoch %d: %v", p.id, want.Number(), err)
		}
		hosts, err := epoch.Hosts(nil, want.Hosts()+1)
		same := err == nil && len(hosts) == want.Hosts()
		for i := 0; same && i < len(hosts); i++ {
			same = proto.Equal(hosts[i], want.Host(i))
		}
		if !same {
			w.fail("P5", "keeper %d has other votes or payouts for epoch %d: %v", p.id, want.Number(), err)
		}
	}
}
