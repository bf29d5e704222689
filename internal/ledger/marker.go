package ledger

import (
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/vote"
)

// votesAStep is how many votes take each step together. What they touch fits the nearest cache.
const votesAStep = 128

// voteRef is the i-th vote of a ballot.
type voteRef struct {
	ballot *ballot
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
func (m *marker) addBallot(v *voting, b *ballot) {
	for i := range b.marks {
		p := b.place(i)
		switch {
		case int(p.Claim) >= len(v.claims):
		case v.opened(p.Claim):
			m.add(voteRef{b, i}, p)
		default:
			v.early.panel(p.Claim)
		}
		if m.full() {
			m.flush(v)
		}
	}
}

// flush marks the votes that have been gathered.
func (m *marker) flush(v *voting) {
	if len(m.votes) == 0 {
		return
	}
	v.fetchOutputs(m.places)
	for n, p := range m.places {
		b := m.votes[n].ballot
		m.tagger.Add(b.round, &b.key, p, v.listed(p.Claim, b.round.Number), v.outputs[p.Claim])
	}
	for n, right := range m.tagger.Tags() {
		b, i := m.votes[n].ballot, m.votes[n].i
		b.marks[i] = markOf(b.tag(i), right)
	}
	m.reset()
}
