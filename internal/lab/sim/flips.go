package sim

import (
	"bytes"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
)

// fieldBytes at each end of a message hold most of its fields. A proposal's payload lies between.
const fieldBytes = 64

// flips is a keeper with bad memory, which flips a bit in some of the log's messages that it sends.
type flips struct {
	keeper uint64
	chance float64
	until  time.Duration
}

// flipFault returns a fault that strikes the founder after the one with the wrong clock. A flipped bit can be in
// a reading of the clock, so where two keepers are no minority, it strikes the one with the wrong clock.
func (w *world) flipFault(wrongClock uint64) func() {
	const outvoteTwo = 5
	return func() {
		id := wrongClock
		if w.operator.smallest >= outvoteTwo {
			id = wrongClock%uint64(len(w.founders)) + 1
		}
		w.note("flip bits", id)
		w.net.flips = flips{keeper: id, chance: pick(w, 0.02, 0.2, 0.6), until: w.now + w.span()}
	}
}

// flipInMessage returns a message as it leaves its sender. It is not readable if its receiver would drop it as malformed.
func (p *process) flipInMessage(to uint64, data []byte) (sent []byte, readable bool) {
	w, from := p.w, p.id
	if f := w.net.flips; from != f.keeper || w.now >= f.until || !w.chance(f.chance) {
		return data, true
	}
	original := data
	data = bytes.Clone(data)
	near := w.rand.IntN(min(len(data), fieldBytes))
	data[pick(w, near, len(data)-1-near, w.rand.IntN(len(data)))] ^= 1 << w.rand.IntN(8)
	if _, err := p.node.decode(from, to, data); err != nil {
		return nil, false
	}
	w.counts["flipped message taken"]++
	w.auditor.flipped = append(w.auditor.flipped, flipped{original, data})
	return data, true
}

// flipped is a message before and after its flip.
type flipped struct{ before, after []byte }

// wasFlipped reports whether a flip in some message made a proposal what it is.
func (a *auditor) wasFlipped(proposal []byte) bool {
	return slices.ContainsFunc(a.flipped, func(f flipped) bool {
		return bytes.Contains(f.after, proposal) && !bytes.Contains(f.before, proposal)
	})
}

// checkAccused fails if a keeper names any as faulty, since none here signs two histories, or deposes one while all follow the log's protocol.
func (w *world) checkAccused(p *process, s consensus.Status) {
	if len(s.Faulty) > 0 {
		w.fail("P11", "keeper %d says that keepers %v have signed two histories", p.id, s.Faulty)
	}
	// To keepers that missed the time in which all clocks ran ahead, its stamps look like a liar's.
	if len(s.Deposed) > 0 && w.counts["flip bits"] == 0 && w.leadMs == 0 {
		w.fail("P11", "keeper %d has deposed sound keepers %v", p.id, s.Deposed)
	}
}
