package court

import (
	"iter"
	"math"
	"math/bits"
	"sync/atomic"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// mark is what a slot's vote turned out to be.
type mark uint8

const (
	// unmarked is a vote that came before its claim's opening.
	unmarked mark = iota
	valid
	invalid
)

// bitSet has a bit for each slot or position of one committee. Bits are only ever set.
type bitSet []atomic.Uint64

// firstBits is the room for a bitSet of a first committee, and secondBits for one of a second.
type (
	firstBits  [committee.Slots / 64]atomic.Uint64
	secondBits [committee.SecondSlots / 64]atomic.Uint64
)

func (s bitSet) add(n uint16) { s[n/64].Or(1 << (n % 64)) }

func (s bitSet) has(n uint16) bool { return s[n/64].Load()&(1<<(n%64)) != 0 }

func (f *firstBits) add(n uint16) { bitSet(f[:]).add(n) }

func (f *firstBits) has(n uint16) bool { return bitSet(f[:]).has(n) }

func (s bitSet) len() (count int) {
	for i := range s {
		count += bits.OnesCount64(s[i].Load())
	}
	return count
}

// each yields the numbers in the set.
func (s bitSet) each() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for i := range s {
			for word := s[i].Load(); word != 0; word &= word - 1 {
				if !yield(uint16(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// flags has a bit for each claim or validator. Unlike their other arrays, it fits the nearest caches. Bits are only ever set.
type flags []atomic.Uint64

func newFlags(count int) flags { return make(flags, count/64+1) }

func (f flags) add(n uint32) { f[n/64].Or(1 << (n % 64)) }

func (f flags) has(n uint32) bool { return f.bit(n) == 1 }

func (f flags) bit(n uint32) uint64 { return f[n/64].Load() >> (n % 64) & 1 }

// panel is one committee's votes, by position. A vote is valid if its claim is marked and it is not invalid.
// So Apply sets a bit of invalid before either of the others, and readers look at it after them.
type panel struct {
	cast, invalid bitSet
	// claim is nil for a second committee, which only an opened claim has.
	claim *claim
}

func (c *Court) firstPanel(claim uint32) panel {
	return panel{c.cast[claim][:], c.claims[claim].invalid[:], &c.claims[claim]}
}

// covering is whose votes count towards a cover in one class, and the samples that none do.
type covering struct {
	vote.Covering
	spot vote.Samples
}

// everyPosition has no idle slot.
var everyPosition = covering{Covering: vote.CoveringWith(0)}

func (c *Court) coveringOf(claim uint32) *covering { return &c.covering[c.claims[claim].class] }

// panel returns the votes of a claim's committee and the samples that it is asked for. Both are empty if it is not called.
func (c *Court) panel(claim, round uint32) (panel, vote.Samples) {
	if round == protocol.FirstRound {
		return c.firstPanel(claim), vote.All()
	}
	if second := c.status(claim).second; second != nil {
		return second.panel(), second.listed
	}
	return panel{}, vote.Samples{}
}

// castOn returns the cast of that panel. For a claim that is not called, it has no bit set.
func (c *Court) castOn(claim, round uint32) bitSet {
	if round == protocol.FirstRound {
		return c.cast[claim][:]
	}
	return c.secondCast[claim][:]
}

func (s *secondCommittee) panel() panel { return panel{cast: s.cast[:], invalid: s.invalid[:]} }

// listed returns the samples that a claim's committee is asked for.
func (c *Court) listed(claim, round uint32) vote.Samples {
	if round == protocol.FirstRound {
		return vote.All()
	}
	return c.listedBy(claim, math.MaxUint64)
}

func (p panel) marked() bool { return p.claim == nil || p.claim.marked.Load() }

func (p panel) voted(position int) bool { return p.cast.has(uint16(position)) }

// record returns the vote at a position as the record keeps it.
func (p panel) record(position int) byte {
	switch {
	case !p.voted(position):
		return 0
	case !p.marked():
		return protocol.SlotEarly
	case p.invalid.has(uint16(position)):
		return protocol.SlotInvalid
	}
	return protocol.SlotValid
}

// recorded returns the votes as the record keeps them, in order of slot.
func (p panel) recorded(round *vote.Round) []byte {
	votes := make([]byte, round.Size())
	for slot := range votes {
		votes[slot] = p.record(round.Position(uint16(slot)))
	}
	return votes
}

// count returns how many votes are valid, and how many invalid.
func (p panel) count() (valid, invalid int) {
	if !p.marked() {
		return 0, 0
	}
	for i := range p.cast {
		cast := p.cast[i].Load()
		wrong := cast & p.invalid[i].Load()
		valid, invalid = valid+bits.OnesCount64(cast&^wrong), invalid+bits.OnesCount64(wrong)
	}
	return valid, invalid
}

// valid returns those of some positions of a first committee that have voted valid.
func (p panel) valid(among *vote.Covering) (valid positions) {
	for half := range valid {
		if p.marked() {
			valid[half] = among[half] & p.cast[half].Load() &^ p.invalid[half].Load()
		}
	}
	return valid
}

// covered returns the listed samples that the valid votes at some positions cover.
func (p panel) covered(by *covering, listed vote.Samples) vote.Samples {
	words := p.validWords(by)
	return vote.Covered(words[:len(p.cast)], listed, by.spot)
}

// validWords returns the positions whose valid votes count towards a cover.
func (p panel) validWords(by *covering) (words vote.Positions) {
	if !p.marked() {
		return words
	}
	for i := range p.cast {
		words[i] = by.Word(i) & p.cast[i].Load() &^ p.invalid[i].Load()
	}
	return words
}
