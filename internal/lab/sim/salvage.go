package sim

import (
	"bytes"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/legacy/handover"
	"kestrelgrid.example/assay/internal/legacy/replica"
	"kestrelgrid.example/assay/protocol"
)

// checkSalvage holds the disks to what a new network would take from them: the best of any majority has every committed entry.
func (w *world) checkSalvage() {
	if w.operator.changed || w.count((*keeper).lostLog) > 0 {
		return
	}
	running := w.running()
	ranks := make([]consensus.Rank, len(running))
	for i, p := range running {
		var err error
		if ranks[i], err = p.rank(); err != nil {
			return // its disk is meant to fail
		}
	}
	for i, p := range running {
		noBetter := 0
		for _, other := range ranks {
			if !other.Above(ranks[i]) {
				noBetter++
			}
		}
		if noBetter >= protocol.Majority(len(w.founders)) && !p.holds(w.auditor.entries[w.auditor.last].Entry) {
			w.fail("backup", "keeper %d's disk is the best of a majority by %+v, and lacks entry %d", p.id, ranks, w.auditor.last)
		}
	}
}

func (p *process) rank() (consensus.Rank, error) {
	peek := replica.Peek
	if handover.IsDone(p.log) {
		peek = engine.Peek
	}
	peeked, err := peek(p.log)
	if err != nil {
		return consensus.Rank{}, err
	}
	return peeked.Rank()
}

// holds reports whether the log has an entry, or a snapshot in its place.
func (p *process) holds(e consensus.Entry) bool {
	if first, _ := p.log.FirstIndex(); first > e.Index {
		return true
	}
	if last, _ := p.log.LastIndex(); last < e.Index {
		return false
	}
	for held, err := range p.Entries(e.Index, e.Index) {
		return err != nil && p.failing || held.Stamp == e.Stamp && bytes.Equal(held.Data, e.Data)
	}
	return false
}
