package court

import (
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/vote"
)

// earlyVotes holds the votes that came before their claims' openings. Read makes the panels, so that Apply
// does not wait for the kernel to find their memory. All else is for Apply alone.
type earlyVotes struct {
	byClaim []atomic.Pointer[earlyPanel]
	// keys has the key of each row of the weight table that has voted in the first round.
	keys []vote.Key
}

// earlyVote is a slot's tag and its validator's row. The tag is zero if the slot has not voted.
type earlyVote struct {
	tag vote.Tag
	row int32
}

type earlyPanel [committee.Slots]earlyVote

// earlyPanels holds panels that are out of use. They are not empty.
var earlyPanels = sync.Pool{New: func() any { return new(earlyPanel) }}

// panel returns a claim's panel, and makes it if need be. Any goroutine may call it.
func (e *earlyVotes) panel(claim uint32) *earlyPanel {
	if early := e.byClaim[claim].Load(); early != nil {
		return early
	}
	fresh := earlyPanels.Get().(*earlyPanel)
	clear(fresh[:])
	e.byClaim[claim].CompareAndSwap(nil, fresh)
	return e.byClaim[claim].Load()
}

func (e *earlyVotes) keep(p committee.Place, v earlyVote) {
	// Without the test for nil, Go makes its own by reading the first slot, which misses the cache.
	if early := e.panel(p.Claim); early != nil {
		early[p.Slot] = v
	}
}

func (e *earlyVotes) drop() {
	for claim := range e.byClaim {
		e.byClaim[claim].Store(nil)
	}
}

// markEarlyVotes marks the votes that were waiting for a claim, if it is now opened. It returns how many.
func (s *Sitting) markEarlyVotes(index uint32, tagger *vote.Tagger) int {
	early, round := s.early.byClaim[index].Load(), s.rounds[0]
	if early == nil || !s.IsOpened(index) {
		return 0
	}
	s.early.fetchKeys(early)
	for slot := range early {
		if v := &early[slot]; v.tag != (vote.Tag{}) {
			tagger.Add(round, &s.early.keys[v.row], committee.Place{Claim: index, Slot: uint16(slot)}, vote.All(), s.outputs[index])
		}
	}
	// The marks are gathered first, as each change to the claim's own takes a locked instruction.
	var marks [len(claim{}.first)]uint64
	tags, marked := tagger.Tags(), 0
	for slot := range early {
		if v := &early[slot]; v.tag != (vote.Tag{}) {
			word, bit := bitOf(round.Position(uint16(slot)), markOf(v.tag, tags[marked]))
			marks[word] |= bit
			marked++
		}
	}
	for word, bits := range marks {
		s.claims[index].first[word].Or(bits)
	}
	s.early.byClaim[index].Store(nil)
	earlyPanels.Put(early)
	return marked
}
