package vote

import "kestrelgrid.example/assay/puzzle"

// SecondStart returns the sample at which the window of a second committee's position begins.
func SecondStart(position uint16) uint16 { return position / secondSlotsASample }

// SecondThinnest is Thinnest for a second committee. From counts in the samples at which slots' windows begin, as SecondStart does.
func SecondThinnest(valid []uint64, among Samples) (from, lacking int) {
	counts := countSecond(valid)
	for sample := range among.Each() {
		if lacks := SecondNeed - int(byte(counts[sample/8]>>(sample%8*8))); lacks > lacking {
			from, lacking = (sample+puzzle.Samples-SecondWindow+1)%puzzle.Samples, lacks
		}
	}
	return from, lacking
}

// secondCounts has a byte for each sample, eight to a word: how many of a second committee's valid votes are on it.
type secondCounts [puzzle.Samples / 8]uint64

// eachByte has a one in each byte. A product with it has in each byte the sum of that and all lower ones.
const eachByte = 0x0101010101010101

// countSecond works on eight samples at once.
func countSecond(valid []uint64) (counts secondCounts) {
	const _ = uint(secondSlotsASample-4) + uint(4-secondSlotsASample) + uint(SecondWindow-16) + uint(16-SecondWindow) // it needs these two
	// begun has the votes whose windows begin at each sample, or earlier in its word.
	var begun secondCounts
	for i := range min(len(begun), 2*len(valid)) {
		x := valid[i/2] >> (i % 2 * 32) & (1<<32 - 1)
		x -= x >> 1 & 0x55555555
		x = x&0x33333333 + x>>2&0x33333333
		x = (x | x<<16) & 0x0000ffff0000ffff
		x = (x | x<<8) & 0x00ff00ff00ff00ff
		x = (x | x<<4) & 0x0f0f0f0f0f0f0f0f
		begun[i] = x * eachByte
	}
	for i := range uint(len(counts)) {
		// A sample is in the windows that begin at it, and at the 15 before it.
		last, beforeLast := begun[(i-1)%uint(len(begun))], begun[(i-2)%uint(len(begun))]
		counts[i] = begun[i] + (last>>56+beforeLast>>56)*eachByte - beforeLast
	}
	return counts
}

// covered returns the samples that have SecondNeed votes.
func (counts secondCounts) covered() Samples {
	// topBits brings the top bit of each byte to the top byte.
	const topBits = 0x0002040810204081
	var halves [2]uint64
	for i, word := range &counts {
		enough := (word + (0x80-SecondNeed)*eachByte) & (0x80 * eachByte)
		halves[i/8] |= enough * topBits >> 56 << (i % 8 * 8)
	}
	return Samples{halves[0], halves[1]}
}
