package sim

import (
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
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
		index, facts := w.auditor.ledger.View().Index(), w.auditor.facts
		p.reads = append(p.reads, pendingRead{number, func() {
			w.counts["quorum read"]++
			if p.applied < index {
				w.fail("P4", "a quorum read at keeper %d ended at entry %d, though entry %d was applied before it began", p.id, p.applied, index)
			} else if facts > 0 {
				w.readFact(p, uint64(w.rand.IntN(facts)))
			}
		}})
	})
}

func (w *world) readFact(p *process, seq uint64) {
	facts, err := p.core.Facts(seq, 1)
	if err != nil || len(facts) != 1 {
		w.fail("P4", "keeper %d gives fact %d as %v: %v", p.id, seq, facts, err)
		return
	}
	w.recordFact(p.id, seq, facts[0])
}

// readBack records a keeper's archive from an epoch on, both as look-ups give it and as it is exported.
func (w *world) readBack(p *process, first uint64) {
	for _, want := range w.auditor.settled[first-1 : p.core.Position().Archived] {
		if err := w.lookUp(p, want); err != nil {
			w.fail("P4", "keeper %d has lost epoch %d: %v", p.id, want.Number(), err)
		}
		if err := w.export(p, want.Number()); err != nil {
			w.fail("P5", "keeper %d cannot export epoch %d: %v", p.id, want.Number(), err)
		}
	}
}

func (w *world) lookUp(p *process, want ledger.Record) error {
	epoch, err := p.core.Epoch(want.Number())
	if err != nil {
		return err
	}
	first := want.Before().GetFactCount()
	facts, err := epoch.Facts(first, len(want.Facts())+1)
	if err != nil {
		return err
	}
	if len(facts) != len(want.Facts()) {
		return fmt.Errorf("it has %d of the %d facts", len(facts), len(want.Facts()))
	}
	for i, fact := range facts {
		w.recordFact(p.id, first+uint64(i), fact)
	}
	hosts, err := epoch.Hosts(nil, want.Hosts()+1)
	w.recordReadback(p.id, want.Number(), w.parts.OfHosts(epoch.Summary(), hosts))
	if err != nil || epoch.Summary().GetWeights() == nil {
		return err
	}
	return epoch.Weights(func(table *weights.Table) error { return w.proveWeights(p, table) })
}

// proveWeights records a keeper's proof for each host, with or without weight. Simulated keepers sign none.
func (w *world) proveWeights(p *process, table *weights.Table) error {
	for _, h := range w.hosts {
		proven, err := table.Prove(protocol.Key(h.public()))
		if err != nil {
			return err
		}
		w.record(&history.Event{Keeper: p.id, Kind: &history.Event_WeightProof{WeightProof: proven}})
	}
	return nil
}

func (w *world) export(p *process, number uint64) error {
	var items []*pb.ExportResponse
	withProofs := slices.Contains(p.retained(), number)
	err := p.core.Export(number, withProofs, func(item *pb.ExportResponse) error {
		items = append(items, item)
		return nil
	})
	if err != nil {
		return err
	}
	readback := w.parts.OfExport(items, withProofs)
	w.counts["proof exported"] += len(readback.GetProofDigests())
	w.recordReadback(p.id, number, readback)
	return nil
}
