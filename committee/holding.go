package committee

import "iter"

// Holding is the run of positions that one seat holds in a draw.
type Holding struct {
	shuffle    *shuffle
	first, end uint64
}

// Holding returns the positions of a seat, which must fit on the weight line.
func (d *Draw) Holding(seat Seat) Holding {
	if d.strata == 0 {
		return Holding{shuffle: &d.shuffle}
	}
	return Holding{&d.shuffle, d.firstPosition(seat.Offset), d.firstPosition(seat.Offset + seat.Weight)}
}

// Len returns how many slots the seat holds.
func (h Holding) Len() uint64 { return h.end - h.first }

// Has reports whether the seat holds a place, whose claim and slot must be in the draw.
func (h Holding) Has(p Place) bool {
	var position [1]uint64
	h.shuffle.positions(position[:], uint64(p.Claim), uint64(p.Slot))
	return h.first <= position[0] && position[0] < h.end
}

// SlotsOn yields the slots that the seat holds on a claim of the draw, in rising order.
// It costs much less than asking Has for each.
func (h Holding) SlotsOn(claim uint32) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		var buffer [Slots]uint64
		for start := uint64(0); start < h.shuffle.slots; start += Slots {
			positions := buffer[:min(Slots, h.shuffle.slots-start)]
			h.shuffle.positions(positions, uint64(claim), start)
			for i, position := range positions {
				if h.first <= position && position < h.end && !yield(uint16(start)+uint16(i)) {
					return
				}
			}
		}
	}
}
