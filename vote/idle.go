package vote

import (
	"slices"

	"kestrelgrid.example/assay/committee"
)

// Covering has a bit for each of a first committee's positions that is not idle. A second committee's positions repeat it.
type Covering [committee.Slots / 64]uint64

// CoveringWith spreads some idle slots evenly over the positions. So up to two in nine leave every sample
// enough others, where a random choice would take the cover from some.
func CoveringWith(idleSlots uint32) (c Covering) {
	idleBefore := func(position int) int { return position * int(idleSlots) / committee.Slots }
	for position := range committee.Slots {
		if idleBefore(position+1) == idleBefore(position) {
			c[position/64] |= 1 << (position % 64)
		}
	}
	return c
}

// Word returns the bits of 64 positions of either committee, from position 64*i.
func (c *Covering) Word(i int) uint64 { return c[i%len(c)] }

// WithoutIdle returns a committee's recorded votes as if its idle slots had cast none.
func (r *Round) WithoutIdle(votes []byte, idleSlots uint32) []byte {
	covering, kept := CoveringWith(idleSlots), slices.Clone(votes)
	for slot := range kept {
		if position := r.Position(uint16(slot)); covering.Word(position/64)&(1<<(position%64)) == 0 {
			kept[slot] = 0
		}
	}
	return kept
}
