package committee

import (
	"cmp"
	"slices"
)

// Place is one slot of one claim's committee.
type Place struct {
	Claim uint32
	Slot  uint16
}

// Places appends every slot that a seat holds to into, sorted by claim and then
// by slot. It allocates only if into lacks room. A seat that is empty or does
// not fit on the weight line holds none.
func (d *Draw) Places(seat Seat, into []Place) []Place {
	if d.strata == 0 || seat.Weight == 0 || seat.Weight > d.total || seat.Offset > d.total-seat.Weight {
		return into
	}
	first, end := d.firstPosition(seat.Offset), d.firstPosition(seat.Offset+seat.Weight)
	start := len(into)
	for position := first; position < end; position++ {
		into = append(into, d.shuffle.place(position))
	}
	slices.SortFunc(into[start:], func(a, b Place) int {
		return cmp.Or(cmp.Compare(a.Claim, b.Claim), cmp.Compare(a.Slot, b.Slot))
	})
	return into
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
