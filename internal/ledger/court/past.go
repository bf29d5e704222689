package court

import (
	"iter"

	"kestrelgrid.example/assay/internal/support/undo"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// undoneVotes is how many of the latest votes, and other changes, a reader can leave out.
const undoneVotes = 1 << 18

// Changes returns the log of the court's latest changes. Its steps are entries, which the caller ends.
func (c *Court) Changes() *undo.Log { return c.changes }

// noteVotes lets readers leave out some votes that are about to be counted.
func (s *View) noteVotes(some stretch) {
	b := some.ballot
	if s.votingClosed(b.round.Number) {
		return
	}
	round, fresh := b.round.Number, some.votes
	// As a rule no slot has voted, and the note is the ballot's own list.
	if !b.plain || s.anyCast(fresh, round) {
		fresh = nil
		for n, v := range some.votes {
			if b.fates[some.first+n] == pb.Fate_FATE_COUNTED && !s.castOn(v.claim(), round).has(v.position()) {
				fresh = append(fresh, v)
			}
		}
	}
	s.changes.NoteAll(len(some.votes), s.bitsOf(fresh, round))
}

// anyCast has no branch for each vote, so that their misses of the cache overlap.
func (c *Court) anyCast(votes []readVote, round uint32) bool {
	var cast uint64
	for _, v := range votes {
		cast |= c.castOn(v.claim(), round)[v.position()/64].Load() >> (v.position() % 64)
	}
	return cast&1 == 1
}

func (c *Court) bitsOf(votes []readVote, round uint32) iter.Seq2[any, any] {
	return func(yield func(any, any) bool) {
		for _, v := range votes {
			if !yield(&c.castOn(v.claim(), round)[v.position()/64], undo.Bits(1)<<(v.position()%64)) {
				return
			}
		}
	}
}

func (s bitSet) asIn(past *undo.Past) bitSet {
	then := make(bitSet, len(s))
	for i := range s {
		then[i].Store(undo.LoadBits(past, &s[i]))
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
