package court

import (
	"sync"

	"kestrelgrid.example/assay/vote"
)

// votesAStep is how many votes take each step together. What they touch fits the nearest cache.
const votesAStep = 128

// marker checks tags a step at a time, and notes that in their ballots.
// It does not ask whether a vote will count, since nearly all do.
type marker struct {
	// The first len items of these are the ballot of each vote, and its index in that.
	len     int
	ballots [votesAStep]*Ballot
	indexes [votesAStep]int
	tagger  vote.Tagger
}

var markerPool = sync.Pool{New: func() any { return new(marker) }}

// add takes the i-th vote of a ballot, for which canMark holds.
func (m *marker) add(c *Court, b *Ballot, i int) {
	m.ballots[m.len], m.indexes[m.len] = b, i
	m.len++
	if m.len == votesAStep {
		m.flush(c)
	}
}

// flush marks the votes that have been added.
func (m *marker) flush(c *Court) {
	for n, b := range m.ballots[:m.len] {
		p := b.place(m.indexes[n])
		m.tagger.Add(b.round, &b.key, p, c.listed(p.Claim, b.round.Number), c.dockets[p.Claim].outputs)
	}
	for n, right := range m.tagger.Tags() {
		b, i := m.ballots[n], m.indexes[n]
		b.read[i] |= readVote(markOf(b.tag(i), right))
	}
	clear(m.ballots[:m.len])
	m.len = 0
}

func markOf(given, right vote.Tag) mark {
	if given == right { // guard: right-tag
		return valid
	}
	return invalid
}
