package committee

import "math/bits"

// wholeLine is the length of the weight line in a guide's fixed-point units.
const wholeLine = 1 << 63

// A guide finds the seat at a fraction of the weight line without dividing.
type guide struct {
	ends  []uint64 // where each row's seat ends, rounded up
	rows  []uint32 // the row at the start of each of many equal parts of the line
	shift uint     // takes a fraction to its part
}

func newGuide(ends []uint64) guide {
	partBits := uint(bits.Len(uint(len(ends)))) + 1 // 2 to 4 parts a row
	g := guide{ends: make([]uint64, len(ends)), rows: make([]uint32, 1<<partBits), shift: 63 - partBits}
	total := ends[len(ends)-1]
	for row, end := range ends {
		g.ends[row] = mulAddDiv(end, wholeLine, total-1, total)
	}
	var row uint32
	for part := range g.rows {
		row = holder(g.ends, uint64(part)<<g.shift, row)
		g.rows[part] = row
	}
	return g
}

// estimate fills rows with a row at or before the seat at each position*step,
// and nearly always that seat itself. It takes no branch that depends on the
// data, so the cache misses of successive look-ups overlap.
func (g *guide) estimate(rows []uint32, positions []uint64, step uint64) {
	rows = rows[:len(positions)]
	parts, shift := g.rows, g.shift&63
	for i, position := range positions {
		rows[i] = parts[position*step>>shift]
	}
	ends := g.ends
	for i, position := range positions {
		rows[i] += uint32((ends[rows[i]] - 1 - position*step) >> 63) // 1 if the seat has ended
	}
}

// holder returns the first row, from the given one on, that ends after point.
func holder(ends []uint64, point uint64, row uint32) uint32 {
	for ends[row] <= point {
		row++
	}
	return row
}
