package court

import (
	"sync"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// votesAStep is how many votes take each step together. What they touch fits the nearest cache.
const votesAStep = 128

// voteRef is the i-th vote of a ballot.
type voteRef struct {
	ballot *Ballot
	i      int
}

// gathered holds the votes of one step: where each is, and its slot.
type gathered struct {
	votes  []voteRef
	places []committee.Place
}

func (g *gathered) add(v voteRef, p committee.Place) {
	g.votes, g.places = append(g.votes, v), append(g.places, p)
}

func (g *gathered) full() bool { return len(g.votes) == votesAStep }

func (g *gathered) reset() {
	clear(g.votes)
	g.votes, g.places = g.votes[:0], g.places[:0]
}

// marker checks the tags of votes on opened claims, and writes the marks into their ballots.
// It does not ask whether a vote will count, since nearly all do.
type marker struct {
	gathered
	tagger vote.Tagger
}

// addBallot gathers those of a ballot's votes that can be marked by now, and makes room for the early ones.
func (m *marker) addBallot(c *Court, b *Ballot) {
	for i := range b.marks {
		p := b.place(i)
		switch {
		case int(p.Claim) >= len(c.claims):
		case c.IsOpened(p.Claim):
			m.add(voteRef{b, i}, p)
		default:
			c.early.panel(p.Claim)
		}
		if m.full() {
			m.flush(c)
		}
	}
}

// flush marks the votes that have been gathered.
func (m *marker) flush(c *Court) {
	if len(m.votes) == 0 {
		return
	}
	c.fetchOutputs(m.places)
	for n, p := range m.places {
		b := m.votes[n].ballot
		m.tagger.Add(b.round, &b.key, p, c.listed(p.Claim, b.round.Number), c.outputs[p.Claim])
	}
	for n, right := range m.tagger.Tags() {
		b, i := m.votes[n].ballot, m.votes[n].i
		b.marks[i] = markOf(b.tag(i), right)
	}
	m.reset()
}

var markerPool = sync.Pool{New: func() any { return new(marker) }}

// MarkAhead checks the tags of first-round votes on opened claims, so that Count has less to do. Any goroutine may call it.
func (c *Court) MarkAhead(ballots []*Ballot) {
	m := markerPool.Get().(*marker)
	defer markerPool.Put(m)
	for _, b := range ballots {
		// What a second committee checks depends on a call, which may be yet to come.
		if b.round.Number == protocol.FirstRound {
			m.addBallot(c, b)
		}
	}
	m.flush(c)
}
