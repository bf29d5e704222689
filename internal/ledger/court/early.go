package court

import (
	"sync/atomic"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/prefetch"
	"kestrelgrid.example/assay/vote"
)

// earlyTags holds the tags that came for a claim before its opening, by slot, and 0 for the others.
//
// Readers file them ahead of the log, so a tag may be of a vote that never counts. A slot's
// first tag stays, unless another is the first to count: only Apply replaces one.
type earlyTags struct {
	tags [committee.Slots]atomic.Uint64
	// rows has the row in the weight table of each slot's validator. It is written before the tag.
	rows [committee.Slots]atomic.Int32
}

// positions has a bit for each position of a first committee.
type positions [committee.Slots / 64]uint64

func (p *positions) add(position int) { p[position/64] |= 1 << (position % 64) }

func (p *positions) has(position int) bool { return p[position/64]&(1<<(position%64)) != 0 }

// earlyTagsOf returns a claim's early tags, and makes room for them if need be. Any goroutine may call it.
func (c *Court) earlyTagsOf(claim uint32) *earlyTags {
	tags := c.dockets[claim].early.Load()
	for tags == nil {
		c.dockets[claim].early.CompareAndSwap(nil, new(earlyTags))
		tags = c.dockets[claim].early.Load()
	}
	return tags
}

// file takes the i-th vote of a ballot, and reports whether its slot has that tag now.
func (c *Court) file(b *Ballot, i int) bool {
	p := b.place(i)
	// This is in one function with its test for nil, or Go would make its own by reading another cache line.
	e := c.dockets[p.Claim].early.Load()
	for e == nil {
		e = c.earlyTagsOf(p.Claim)
	}
	slot, tag := p.Slot, b.tag(i).Number()
	e.rows[slot].Store(b.row)
	return e.tags[slot].CompareAndSwap(0, tag) || e.tags[slot].Load() == tag
}

// refile keeps the tag of an early vote that counts, in place of any that its slot has.
func (c *Court) refile(b *Ballot, i int) {
	p := b.place(i)
	early := c.earlyTagsOf(p.Claim)
	early.rows[p.Slot].Store(b.row)
	early.tags[p.Slot].Store(b.tag(i).Number())
	c.claims[p.Claim].refiled = true
}

func (c *Court) dropEarlyTags() {
	for claim := range c.dockets {
		c.dockets[claim].early.Store(nil)
	}
}

// Opening is a claim's opening, with the marks of the early tags that were filed when it was read.
type Opening struct {
	claim   uint32
	outputs *vote.Outputs
	// hasFailedSample is set if the module failed on one of them.
	hasFailedSample bool
	valid, invalid  positions
}

// markEarlyTags adds to an opening's marks those of the filed tags at some positions.
func (c *Court) markEarlyTags(o *Opening, wanted positions) {
	early := c.dockets[o.claim].early.Load()
	if early == nil {
		return
	}
	prefetch.Whole(early)
	round := c.rounds[0]
	slots, rows, given := make([]uint16, 0, committee.Slots), make([]int32, 0, committee.Slots), make([]uint64, 0, committee.Slots)
	for slot := range uint16(committee.Slots) {
		if !wanted.has(round.Position(slot)) {
			continue
		}
		if tag := early.tags[slot].Load(); tag != 0 {
			slots, rows, given = append(slots, slot), append(rows, early.rows[slot].Load()), append(given, tag)
		}
	}
	d := desks.Get().(*desk)
	defer desks.Put(d)
	for _, row := range rows {
		prefetch.Of(&c.keys[row])
	}
	for n, slot := range slots {
		d.tagger.Add(round, &c.keys[rows[n]], committee.Place{Claim: o.claim, Slot: slot}, vote.All(), o.outputs)
	}
	for n, right := range d.tagger.Tags() {
		if markOf(vote.TagOfNumber(given[n]), right) == valid {
			o.valid.add(round.Position(slots[n]))
		} else {
			o.invalid.add(round.Position(slots[n]))
		}
	}
}

// countEarlyVotes marks the votes that were waiting for an opening. As a rule, its reader has checked their tags.
func (s *View) countEarlyVotes(read *Opening) {
	c, o := &s.claims[read.claim], *read
	if c.refiled {
		o.valid, o.invalid = positions{}, positions{}
	}
	cast := &s.cast[o.claim]
	var unchecked positions
	for half := range unchecked {
		unchecked[half] = cast[half].Load() &^ (o.valid[half] | o.invalid[half])
	}
	if unchecked != (positions{}) {
		s.markEarlyTags(&o, unchecked)
	}
	for half := range o.invalid {
		if wrong := o.invalid[half] & cast[half].Load(); wrong != 0 {
			c.invalid[half].Or(wrong)
		}
	}
	s.changes.Note(&c.marked, false)
	c.marked.Store(true)
	s.counts().SlotsVoted += uint64(bitSet(cast[:]).len())
}
