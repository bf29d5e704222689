package ledger

import (
	"sync"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/vote"
)

// earlyVotes holds the votes that came before their claims' openings. It is for Apply alone.
type earlyVotes struct {
	byClaim []*earlyPanel
	// keys has the key of each row of the weight table that has voted in the first round.
	keys []vote.Key
}

// earlyVote is a slot's tag and its validator's row. The tag is zero if the slot has not voted.
type earlyVote struct {
	tag vote.Tag
	row int32
}

type earlyPanel [committee.Slots]earlyVote

// earlyPanels holds empty panels.
var earlyPanels = sync.Pool{New: func() any { return new(earlyPanel) }}

// placeFor returns where a slot's early vote goes, and reads none of the panel.
func (e *earlyVotes) placeFor(p committee.Place) *earlyVote {
	if early := e.byClaim[p.Claim]; early != nil {
		return &early[p.Slot]
	}
	e.byClaim[p.Claim] = earlyPanels.Get().(*earlyPanel)
	return &e.byClaim[p.Claim][p.Slot]
}

// markEarlyVotes marks the votes that were waiting for a claim, if it is now opened. It returns how many.
func (l *Ledger) markEarlyVotes(index uint32, tagger *vote.Tagger) int {
	early, round := l.early.byClaim[index], l.voting.rounds[0]
	if early == nil || !l.voting.opened(index) {
		return 0
	}
	l.early.fetchKeys(early)
	for slot := range early {
		if v := &early[slot]; v.tag != (vote.Tag{}) {
			tagger.Add(round, &l.early.keys[v.row], committee.Place{Claim: index, Slot: uint16(slot)}, vote.All(), &l.voting.outputs[index])
		}
	}
	// The marks are gathered first, as each change to the claim's own takes a locked instruction.
	var marks [len(claim{}.first)]uint64
	tags, marked := tagger.Tags(), 0
	for slot := range early {
		if v := &early[slot]; v.tag != (vote.Tag{}) {
			word, bit := bitOf(round.Position(uint16(slot)), markOf(v.tag, tags[marked]))
			marks[word] |= bit
			v.tag, v.row = vote.Tag{}, 0
			marked++
		}
	}
	for word, bits := range marks {
		l.voting.claims[index].first[word].Or(bits)
	}
	l.early.byClaim[index] = nil
	earlyPanels.Put(early)
	return marked
}
