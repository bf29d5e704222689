package committee

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/bits"
)

// shufflePasses is the number of passes in the shuffle. Safety needs only the
// first shift. The rest makes different claims' committees unrelated.
const shufflePasses = 2

// A shuffle is a keyed one-to-one map between (claim, slot) pairs and
// positions: a Feistel network on a grid of claims columns by slots lines.
type shuffle struct {
	claims, slots uint64
	passes        []pass
}

// A pass rotates each line of the grid, and then each column.
type pass struct {
	shifts []uint32 // how far each line rotates
	salt   uint64   // decides how far each column rotates
}

func newShuffle(block cipher.Block, claims, slots, passes int) shuffle {
	stream := make([]byte, 8*passes*(slots+1))
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(stream, stream)
	next := func() uint64 {
		word := binary.BigEndian.Uint64(stream)
		stream = stream[8:]
		return word
	}
	s := shuffle{claims: uint64(claims), slots: uint64(slots), passes: make([]pass, passes)}
	for i := range s.passes {
		shifts := make([]uint32, slots)
		for line := range shifts {
			shifts[line] = uint32(scale(next(), s.claims))
		}
		s.passes[i] = pass{shifts: shifts, salt: next()}
	}
	return s
}

// positions fills out with the positions of the claim's slots from first on.
// It runs a pass at a time, so that the processor can overlap the slots' work.
func (s *shuffle) positions(out []uint64, claim, first uint64) {
	var lines [Slots]uint64
	columns, claims, slots := out, s.claims, s.slots
	for i := range columns {
		columns[i], lines[i] = claim, first+uint64(i)
	}
	for _, p := range s.passes {
		for i, line := range lines[:len(columns)] {
			column := wrap(columns[i]+uint64(p.shifts[line]), claims)
			columns[i], lines[i] = column, wrap(line+scale(mix(p.salt+column), slots), slots)
		}
	}
	for i, column := range columns {
		out[i] = lines[i]*claims + column
	}
}

// claim returns the claim that a position serves.
func (s *shuffle) claim(position uint64) uint32 {
	line, column := position/s.claims, position%s.claims
	for i := len(s.passes) - 1; i >= 0; i-- {
		p := &s.passes[i]
		line = wrap(line+s.slots-scale(mix(p.salt+column), s.slots), s.slots)
		column = wrap(column+s.claims-uint64(p.shifts[line]), s.claims)
	}
	return uint32(column)
}

// mix scrambles x with the two multiplications of SplitMix64. A table of
// rotations would be as long as the claim list, and every host would build it.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	return (x ^ x>>27) * 0x94d049bb133111eb
}

// scale maps a uniform word onto [0, n).
func scale(word, n uint64) uint64 {
	high, _ := bits.Mul64(word, n)
	return high
}

// wrap returns x mod n for x < 2n, without a division or a branch.
func wrap(x, n uint64) uint64 {
	x -= n
	return x + n&uint64(int64(x)>>63)
}
