package court

import (
	"sync"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/vote"
)

// votesAStep is how many votes take each step together. What they touch fits the nearest cache.
const votesAStep = 128

// step holds some votes: the ballot of each, its index in that, and its slot.
type step struct {
	len     int
	ballots [votesAStep]*Ballot
	indexes [votesAStep]int
	places  [votesAStep]committee.Place
}

// add reports whether the step is full.
func (s *step) add(b *Ballot, i int) (full bool) {
	s.ballots[s.len], s.indexes[s.len], s.places[s.len] = b, i, b.place(i)
	s.len++
	return s.len == votesAStep
}

func (s *step) reset() {
	clear(s.ballots[:s.len])
	s.len = 0
}

// marker checks and files tags a step at a time, and notes that in their ballots.
// It does not ask whether a vote will count, since nearly all do.
type marker struct {
	toMark, toFile step
	tagger         vote.Tagger
}

var markerPool = sync.Pool{New: func() any { return new(marker) }}

// add takes the i-th vote of a ballot, for which canMark holds.
func (m *marker) add(c *Court, b *Ballot, i int) {
	if full := m.toMark.add(b, i); full {
		m.mark(c)
	}
}

// addEarly takes a vote of the first round, whose claim was not opened a moment ago.
func (m *marker) addEarly(c *Court, b *Ballot, i int) {
	if full := m.toFile.add(b, i); full {
		m.file(c)
	}
}

// flush deals with the votes that are left.
func (m *marker) flush(c *Court) {
	m.mark(c)
	m.file(c)
}

func (m *marker) mark(c *Court) {
	s := &m.toMark
	for n, p := range s.places[:s.len] {
		b := s.ballots[n]
		m.tagger.Add(b.round, &b.key, p, c.listed(p.Claim, b.round.Number), c.dockets[p.Claim].outputs)
	}
	for n, right := range m.tagger.Tags() {
		b, i := s.ballots[n], s.indexes[n]
		b.read[i] |= readVote(markOf(b.tag(i), right))
	}
	s.reset()
}

func (m *marker) file(c *Court) {
	s := &m.toFile
	for n, b := range s.ballots[:s.len] {
		i := s.indexes[n]
		if c.earlyTagsOf(s.places[n].Claim).file(b, i) {
			b.read[i] |= filedBit
		}
	}
	s.reset()
}

func markOf(given, right vote.Tag) mark {
	if given == right { // guard: right-tag
		return valid
	}
	return invalid
}
