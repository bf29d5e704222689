package court

import (
	"sync/atomic"

	"kestrelgrid.example/assay/internal/support/undo"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// undoneVotes is how many of the latest votes, and other changes, a reader can leave out.
const undoneVotes = 1 << 18

// Changes returns the log of the court's latest changes. Its steps are entries, which the caller ends.
func (c *Court) Changes() *undo.Log { return c.changes }

// noteVotes lets readers leave out a ballot that is about to be counted.
func (s *View) noteVotes(b *Ballot) {
	if s.votingClosed(b.round.Number) {
		return
	}
	type word struct {
		cell   *atomic.Uint64
		before uint64
	}
	words := make([]word, 0, len(b.read))
	for i, v := range b.read {
		if b.fates[i] != pb.Fate_FATE_COUNTED {
			continue
		}
		cell := &s.castOn(v.claim(), b.round.Number)[v.position()/64]
		words = append(words, word{cell, cell.Load()})
	}
	s.changes.NoteAll(len(b.read), func(yield func(any, any) bool) {
		for _, w := range words {
			if !yield(w.cell, w.before) {
				return
			}
		}
	})
}

func (s bitSet) asIn(past *undo.Past) bitSet {
	then := make(bitSet, len(s))
	for i := range s {
		then[i].Store(undo.Load(past, &s[i]))
	}
	return then
}

// asIn returns a panel without later votes and marks. Bits of invalid show only for votes that are cast and marked, so those may stay.
func (p panel) asIn(past *undo.Past) panel {
	if past == nil {
		return p
	}
	p.cast = p.cast.asIn(past)
	if p.claim != nil && !undo.Load(past, &p.claim.marked) {
		p.claim = new(claim)
	}
	return p
}
