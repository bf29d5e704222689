// Package vote says what each slot of a committee checks, how its vote proves
// that, and when votes cover a sample. Hosts, keepers and audits all use it.
//
// A claim's 128 samples lie on a ring. Each slot has a position, and checks a
// window of samples that starts there. Its vote is a tag: a hash that cannot be
// made without the outputs of those samples.
package vote

import (
	"bytes"
	"slices"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// journal/cover.md has the windows that were tried.
const (
	// Window is how many samples a slot of a first committee checks, and so how many slots check each sample.
	Window = 9
	// Need is how many of those slots must vote valid to cover the sample.
	Need = 7 // guard: slots-to-cover

	// SecondWindow is how many samples lie in the window of a slot of a second committee.
	SecondWindow = 16
	// SecondNeed is how many of a sample's 64 slots in a second committee cover it. It is
	// the least for which the odds in docs/security.md are proven, and not only sampled.
	SecondNeed = 41

	// secondSlotsASample is how many slots of a second committee have the same window.
	secondSlotsASample = committee.SecondSlots / puzzle.Samples
	spotSamples        = 2
)

// Round is one round of voting in a sealed epoch. It is immutable.
type Round struct {
	committee.Draws
	Number uint32
	sealID []byte
	// positions has each slot's place in the shuffled order. Without the shuffle, a
	// small epoch's draw would give one owner's slots the same few samples.
	positions []uint16
	// windows has each slot's samples, and starts the first of them round the ring.
	windows []Samples
	starts  []uint8
}

// NewRound returns a round of a sealed epoch, or nil if no vote can be cast in it.
func NewRound(e *pb.Epoch, number uint32) *Round {
	if number == protocol.SecondRound && e.GetInheritedVotes() {
		return nil
	}
	return RecordedRound(e, number)
}

// RecordedRound is NewRound for readers of the record. It also gives the second
// round of an upgraded epoch, whose committees may have sat under the earlier rules.
func RecordedRound(e *pb.Epoch, number uint32) *Round {
	size := protocol.CommitteeSize(e, number)
	if size == 0 {
		return nil
	}
	r := &Round{
		Draws: protocol.NewDraw(e, number), Number: number, sealID: e.GetSeal().GetId(),
		positions: make([]uint16, size), windows: make([]Samples, size), starts: make([]uint8, size),
	}
	type lot struct {
		slot int
		hash [32]byte
	}
	lots := make([]lot, size)
	for slot := range lots {
		lots[slot] = lot{slot, canon.New("position").Uint(uint64(number)).Uint(uint64(slot)).SumAfter(r.sealID)}
	}
	slices.SortFunc(lots, func(a, b lot) int { return bytes.Compare(a.hash[:], b.hash[:]) })
	for position, l := range lots {
		start, window := position, Window
		if number == protocol.SecondRound {
			start, window = position/secondSlotsASample, SecondWindow
		}
		r.positions[l.slot], r.windows[l.slot], r.starts[l.slot] = uint16(position), run(start, window), uint8(start%puzzle.Samples)
	}
	return r
}

// Size returns how many slots a committee has.
func (r *Round) Size() int { return len(r.positions) }

// Position returns a slot's place in the shuffled order.
func (r *Round) Position(slot uint16) int { return int(r.positions[slot]) }

// Checks returns the samples that a slot checks: those of its window that are
// listed. A first committee's list is All. A slot with none has no vote.
func (r *Round) Checks(slot uint16, listed Samples) Samples { return r.windows[slot].Within(listed) }

// Positions has a bit for each position of a committee of either size.
type Positions [committee.SecondSlots / 64]uint64

// Has reports whether a position is in the set.
func (p *Positions) Has(position int) bool { return p[position/64]&(1<<(position%64)) != 0 }

// Add puts a position in the set.
func (p *Positions) Add(position int) { p[position/64] |= 1 << (position % 64) }

// Checking returns the positions whose windows hold any of some samples.
func (r *Round) Checking(samples Samples) (positions Positions) {
	starts, window := samples, r.windows[0].Len()
	for reach := 1; reach < window; reach *= 2 {
		starts = starts.Union(starts.rotate(puzzle.Samples - min(reach, window-reach)))
	}
	if r.Number == protocol.FirstRound {
		return Positions{starts.low, starts.high}
	}
	for start := range starts.Each() {
		const alike = 1<<secondSlotsASample - 1
		first := uint(start) * secondSlotsASample
		positions[first/64] |= alike << (first % 64)
	}
	return positions
}

// Held returns, for each row of the weight table, how many of its slots are at marked positions. Marks has the words of each claim's in turn.
func (r *Round) Held(table *committee.Table, marks []uint64) []uint64 {
	return r.Count(table, marks, r.positions)
}

// CoveredBy is Covered for a committee's votes as the record keeps them.
func (r *Round) CoveredBy(votes []byte, listed, spot Samples) Samples {
	valid := make([]uint64, r.Size()/64)
	for slot, v := range votes {
		if v == protocol.SlotValid {
			valid[r.positions[slot]/64] |= 1 << (r.positions[slot] % 64)
		}
	}
	return Covered(valid, listed, spot)
}

// Covered returns the listed samples that a committee covers, which are none of the spot ones. Valid has a bit for
// each of its positions, which is set if the slot there has voted valid.
func Covered(valid []uint64, listed, spot Samples) Samples {
	listed = listed.Without(spot)
	if len(valid)*64 == committee.Slots {
		return coveredByFirst(Samples{valid[0], valid[1]}).Within(listed)
	}
	return countSecond(valid).covered().Within(listed)
}

// coveredByFirst counts, for all samples at once, the slots that have not voted valid.
func coveredByFirst(valid Samples) Samples {
	const spare = Window - Need
	// lacking[n] holds the samples that lack more than n slots so far.
	var lacking [spare + 1]Samples
	missing := valid.Complement()
	for range Window {
		for n := spare; n > 0; n-- {
			lacking[n] = lacking[n].Union(lacking[n-1].Within(missing))
		}
		lacking[0] = lacking[0].Union(missing)
		missing = missing.rotate(1)
	}
	return lacking[spare].Complement()
}

// Thinnest finds the one of some samples that has the fewest valid votes of a first committee. It returns
// the first of the Window positions that check it, and how many more of those must vote valid to cover it.
func Thinnest(valid [committee.Slots / 64]uint64, among Samples) (from, lacking int) {
	for sample := range among.Each() {
		first := (sample + committee.Slots - Window + 1) % committee.Slots
		if lacks := Need - run(first, Window).Within(Samples{valid[0], valid[1]}).Len(); lacks > lacking {
			from, lacking = first, lacks
		}
	}
	return from, lacking
}
