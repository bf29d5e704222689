package court

import (
	"sync"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/vote"
)

// votesAStep is how many of a ballot's votes take each step of reading or counting together. What they touch fits the nearest cache.
const votesAStep = 64

// desk is the memory in which one goroutine reads ballots.
type desk struct {
	// places has those of the step under way.
	places [votesAStep]committee.Place
	// briefs has the ballot's so far, end to end.
	briefs []byte
	// marking lists the votes whose tags the tagger has been asked for.
	marking []uint16
	tagger  vote.Tagger
}

var desks = sync.Pool{New: func() any { return new(desk) }}

// step returns the places of a ballot's next votes, from the given one on.
func (d *desk) step(b *Ballot, from int) []committee.Place {
	places := d.places[:min(votesAStep, len(b.fates)-from)]
	for n := range places {
		places[n] = b.place(from + n)
	}
	return places
}

// askTag takes the i-th vote of a ballot, for which canMark holds. It does not ask whether that will count, since nearly all do.
func (d *desk) askTag(c *Court, b *Ballot, i int, p committee.Place) {
	d.marking = append(d.marking, uint16(i))
	d.tagger.Add(b.round, &b.key, p, c.listed(p.Claim, b.round.Number), c.outputs.of(p.Claim))
}

// mark checks the tags that have been asked for, which are all of one ballot, and notes that in it.
func (d *desk) mark(b *Ballot) {
	for n, right := range d.tagger.Tags() {
		i := int(d.marking[n])
		b.read[i] |= readVote(markOf(b.tag(i), right))
	}
	d.marking = d.marking[:0]
}

func markOf(given, right vote.Tag) mark {
	if given == right { // guard: right-tag
		return valid
	}
	return invalid
}
