package committee

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/bits"
)

// A shuffle is a keyed one-to-one map between (claim, slot) pairs and
// positions. It is a three-round Feistel network on a grid with a column for
// each claim and a line for each slot: it rotates every line, then every
// column, then every line again. Positions count along the lines.
//
// Safety rests on the first round alone, which sends each of a claim's slots to
// an independent, uniform column. The other two need no cryptographic strength.
// They keep a chosen layout of seats from tying one claim's luck to another's.
type shuffle struct {
	claims, slots uint64
	first, last   []uint32 // how far each line rotates
	salt          uint64   // decides how far each column rotates
}

func newShuffle(block cipher.Block, claims, slots uint64) shuffle {
	stream := make([]byte, 8*(2*slots+1))
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(stream, stream)
	turns := make([]uint32, 2*slots)
	for i := range turns {
		turns[i] = uint32(scale(binary.BigEndian.Uint64(stream[8*i:]), claims))
	}
	salt := binary.BigEndian.Uint64(stream[8*len(turns):])
	return shuffle{claims: claims, slots: slots, first: turns[:slots], last: turns[slots:], salt: salt}
}

// positions fills out with the positions of the claim's slots, starting at slot.
func (s *shuffle) positions(out []uint64, claim, slot uint64) {
	claims, slots := s.claims, s.slots
	for i, turn := range s.first[slot:][:len(out)] {
		column := wrap(claim+uint64(turn), claims)
		line := wrap(slot+uint64(i)+s.columnTurn(column), slots)
		out[i] = line*claims + wrap(column+uint64(s.last[line]), claims)
	}
}

// places fills out with the claim and slot that each position serves, starting
// at position. The slot is in the low slotBits bits.
func (s *shuffle) places(out []uint64, position uint64, slotBits int) {
	claims, slots := s.claims, s.slots
	for line, start := position/claims, position%claims; len(out) > 0; line, start = line+1, 0 {
		onLine := out[:min(uint64(len(out)), claims-start)]
		start = wrap(start+claims-uint64(s.last[line]), claims)
		for i := range onLine {
			column := wrap(start+uint64(i), claims)
			slot := wrap(line+slots-s.columnTurn(column), slots)
			onLine[i] = wrap(column+claims-uint64(s.first[slot]), claims)<<(slotBits&63) | slot
		}
		out = out[len(onLine):]
	}
}

// columnTurn returns how far a column rotates, by hashing with SplitMix64's
// multipliers. A table would be as long as the claim list, and every host
// would have to build it.
func (s *shuffle) columnTurn(column uint64) uint64 {
	x := (s.salt + column) * 0xbf58476d1ce4e5b9
	return scale((x^x>>27)*0x94d049bb133111eb, s.slots)
}

// scale maps a uniform word onto [0, n).
func scale(word, n uint64) uint64 {
	high, _ := bits.Mul64(word, n)
	return high
}

// wrap returns x mod n for x < 2n, without a branch. min(x, x-n) would compile
// to one wherever the result is an index, and it would be mispredicted.
func wrap(x, n uint64) uint64 {
	x -= n
	return x + n&uint64(int64(x)>>63)
}
