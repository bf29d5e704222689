package committee

import (
	"math/bits"
	"slices"
	"sync"

	"kestrelgrid.example/assay/internal/support/bucketsort"
)

// Place is one slot of one claim's committee.
type Place struct {
	Claim uint32
	Slot  uint16
}

// A seat that holds one position in scanOneIn finds its places sooner by
// looking at every slot of every claim, in order, than by sorting.
const scanOneIn = 6

// scratch is the working memory of sortPlaces.
type scratch struct {
	keys, sorted []uint64
	buckets      []uint32
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// Places appends every slot that a seat holds to into, sorted by claim and then
// by slot, in time proportional to their number. It reuses its working memory,
// so repeated calls allocate only if into lacks room. A seat that is empty or
// does not fit on the draw's stretch holds none.
func (d *Draw) Places(seat Seat, into []Place) []Place {
	holding := d.Holding(seat)
	first, end := holding.first, holding.end
	held := int(end - first)
	into = slices.Grow(into, held)
	places := into[len(into):][:held]
	switch {
	case held == 0:
	case end-first >= d.strata/scanOneIn:
		d.scanPlaces(places, first)
	default:
		d.sortPlaces(places, first)
	}
	return into[:len(into)+held]
}

// firstPosition returns the number of positions whose points lie before offset.
// Points rise with position, so only the stratum around offset is in doubt.
func (d *Draw) firstPosition(offset uint64) uint64 {
	position := mulAddDiv(offset, d.strata, 0, d.total)
	if position < d.strata && d.point(position) < offset {
		position++
	}
	return position
}

// scanPlaces fills places with those of the positions from first on.
func (d *Draw) scanPlaces(places []Place, first uint64) {
	var buffer [Slots]uint64
	found := 0
	for claim := range d.shuffle.claims {
		for slot := uint64(0); slot < d.shuffle.slots; slot += Slots {
			positions := buffer[:min(Slots, d.shuffle.slots-slot)]
			d.shuffle.positions(positions, claim, slot)
			for i, position := range positions {
				if found == len(places) {
					return
				}
				// A place that is not the seat's is overwritten, which saves a branch.
				places[found] = Place{Claim: d.firstClaim + uint32(claim), Slot: uint16(slot) + uint16(i)}
				_, isHeld := bits.Sub64(position-first, uint64(len(places)), 0)
				found += int(isHeld)
			}
		}
	}
}

// sortPlaces fills places with those of the positions from first on.
func (d *Draw) sortPlaces(places []Place, first uint64) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.keys, s.sorted = resize(s.keys, len(places)), resize(s.sorted, len(places))
	s.buckets = resize(s.buckets, bucketsort.BucketsPerKey*len(places))
	slotBits := bits.Len64(d.shuffle.slots-1) & 63
	d.shuffle.places(s.keys, first, slotBits)
	bucketsort.Sort(s.sorted, s.keys, d.shuffle.claims<<slotBits, s.buckets)
	for i, key := range s.sorted {
		places[i] = Place{Claim: d.firstClaim + uint32(key>>slotBits), Slot: uint16(key & (1<<slotBits - 1))}
	}
}

func resize[T any](buffer []T, n int) []T { return slices.Grow(buffer[:0], n)[:n] }
