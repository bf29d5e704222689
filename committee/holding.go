package committee

import "iter"

// Holding is the run of positions that one seat holds in a draw.
type Holding struct {
	shuffle    *shuffle
	first, end uint64
	firstClaim uint32
}

// Holding returns the positions of a seat. It has none unless it fits on the draw's stretch.
func (d *Draw) Holding(seat Seat) Holding {
	if d.strata == 0 || !d.fits(seat) {
		return Holding{shuffle: &d.shuffle}
	}
	offset := seat.Offset - d.offset
	return Holding{&d.shuffle, d.firstPosition(offset), d.firstPosition(offset + seat.Weight), d.firstClaim}
}

func (d *Draw) fits(seat Seat) bool {
	return seat.Offset >= d.offset && seat.Weight <= d.total && seat.Offset-d.offset <= d.total-seat.Weight
}

// Len returns how many slots the seat holds.
func (h Holding) Len() uint64 { return h.end - h.first }

// Has reports whether the seat holds a place, whose slot must be one of a committee.
func (h Holding) Has(p Place) bool {
	claim := uint64(p.Claim - h.firstClaim)
	if claim >= h.shuffle.claims {
		return false
	}
	var position [1]uint64
	h.shuffle.positions(position[:], claim, uint64(p.Slot))
	return h.first <= position[0] && position[0] < h.end
}

// SlotsOn yields the slots that the seat holds on a claim, in rising order.
// It costs much less than asking Has for each.
func (h Holding) SlotsOn(claim uint32) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		claim := uint64(claim - h.firstClaim)
		if claim >= h.shuffle.claims {
			return
		}
		var buffer [Slots]uint64
		for start := uint64(0); start < h.shuffle.slots; start += Slots {
			positions := buffer[:min(Slots, h.shuffle.slots-start)]
			h.shuffle.positions(positions, claim, start)
			for i, position := range positions {
				if h.first <= position && position < h.end && !yield(uint16(start)+uint16(i)) {
					return
				}
			}
		}
	}
}
