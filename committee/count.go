package committee

import (
	"fmt"
	"math/bits"
)

// Count returns, for each row of a table, how many of the slots that it holds are marked. Marks has a bit for each
// slot of each claim, a claim after the other, and order says which of a claim's bits is each slot's. It panics
// unless the slots are a multiple of 64.
//
// It puts the bits through the shuffle 64 at a time, so a slot costs a tenth of what it does in Committee.
func (all Draws) Count(t *Table, marks []uint64, order []uint16) []uint64 {
	counts := make([]uint64, t.Len())
	for _, d := range all {
		s, class := &d.shuffle, t.stretchAt(Seat{d.offset, d.total})
		if s.slots%64 != 0 {
			panic(fmt.Sprintf("committee: cannot count committees of %d slots", s.slots))
		}
		if class == nil || s.claims == 0 {
			continue
		}
		lines := s.deal(s.bySlot(marks[uint64(d.firstClaim)*s.slots/64:]), order)
		first := uint64(0)
		for i, seatEnd := range class.ends {
			end := d.firstPosition(seatEnd)
			counts[int(class.firstRow)+i], first = s.count(lines, first, end), end
		}
	}
	return counts
}

// A grid has a line of bits for each slot, with a column for each claim. Each line has room for 64 more.
type grid struct {
	words  []uint64
	stride uint64
}

func (s *shuffle) newGrid() grid {
	stride := (s.claims-1)/64 + 2
	return grid{make([]uint64, s.slots*stride), stride}
}

// word returns 64 bits of a line, from a column on.
func (g grid) word(line, column uint64) uint64 {
	at, shift := line*g.stride+column/64, column%64
	return g.words[at]>>shift | g.words[at+1]<<(64-shift)
}

// bySlot turns the claims' marks on their side. After its last claim each line goes on with the first.
func (s *shuffle) bySlot(marks []uint64) grid {
	g, each := s.newGrid(), s.slots/64
	for block := range g.stride {
		for part := range each {
			var square [64]uint64
			for i, claim := 0, 64*block%s.claims; i < len(square); i, claim = i+1, wrap(claim+1, s.claims) {
				square[i] = marks[claim*each+part]
			}
			transpose(&square)
			for i, word := range square {
				g.words[(64*part+uint64(i))*g.stride+block] = word
			}
		}
	}
	return g
}

// transpose swaps bit j of word i with bit i of word j: first the square's quarters, then theirs, and so on.
func transpose(square *[64]uint64) {
	for half, low := uint(32), uint64(1<<32-1); half > 0; half, low = half/2, low^low<<(half/2) {
		for i := uint(0); i < 64; i = (i + half + 1) &^ half {
			swapped := (square[i]>>half ^ square[(i+half)%64]) & low
			square[i] ^= swapped << half
			square[(i+half)%64] ^= swapped
		}
	}
}

// deal runs the shuffle's first two rounds on 64 columns at a time.
func (s *shuffle) deal(bySlot grid, order []uint16) grid {
	dealt, words, turned := s.newGrid(), make([]uint64, s.slots), make([]uint64, s.slots)
	for column := uint64(0); column < s.claims; column += 64 {
		for slot, turn := range s.first {
			words[slot] = bySlot.word(uint64(order[slot]), wrap(column+s.claims-uint64(turn), s.claims))
		}
		var turns [64]uint64
		for i := range turns {
			turns[i] = s.columnTurn(column + uint64(i))
		}
		transpose(&turns)
		// A column rotates by each power of two that its turn has.
		for power, columns := range turns[:bits.Len64(s.slots-1)] {
			moved := copy(turned, words[len(words)-1<<power:])
			copy(turned[moved:], words)
			for line, word := range turned[:len(words)] {
				words[line] ^= (words[line] ^ word) & columns
			}
		}
		for line, word := range words {
			dealt.words[uint64(line)*dealt.stride+column/64] = word
		}
	}
	return dealt
}

// count undoes the last round for a run of positions, and counts their marks.
func (s *shuffle) count(dealt grid, first, end uint64) (marked uint64) {
	for first < end {
		line, start := first/s.claims, first%s.claims
		column := wrap(start+s.claims-uint64(s.last[line]), s.claims)
		run := min(end-first, s.claims-start, s.claims-column)
		first += run
		for ; run > 0; run, column = run-min(run, 64), column+64 {
			marked += uint64(bits.OnesCount64(dealt.word(line, column) << (64 - min(run, 64))))
		}
	}
	return marked
}
