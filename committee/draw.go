// Package committee draws each claim's validators in proportion to weight.
//
// The weight line is cut into claims*slots equal strata. Each stratum is one
// position, held by the host whose seat lies under a random point in it, and a
// keyed shuffle deals the positions out to claims. The shuffle runs both ways:
// keepers go from a claim to its committee, and a host goes from its own seat
// to its duties without the table.
//
// Whatever the table, one committee's slots are independent and a set of hosts
// expects exactly its share of them. So it exceeds that share by a slot or more
// no more often than in the binomial distribution of package odds.
package committee

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"kestrelgrid.example/assay/internal/canon"
)

// Slots is the size of a first-round committee.
const Slots = 128

// Quorum returns the least number of slots that is more than two thirds of a
// committee: 86 of 128, 342 of 512.
func Quorum(slots int) int { return 2*slots/3 + 1 }

// Draw is every committee of one round of one seal. It is immutable and safe
// for concurrent use.
type Draw struct {
	shuffle shuffle
	block   cipher.Block
	strata  uint64 // claims * slots
	total   uint64
}

// NewDraw returns the draw of slots validators for each of claims claims, from
// a table of this total weight. Its cost depends on slots alone. It panics
// unless claims is in [0, 2^31) and slots is in [1, 2^31).
func NewDraw(sealID []byte, round uint32, claims, slots int, total uint64) *Draw {
	if claims < 0 || claims > math.MaxInt32 || slots < 1 || slots > math.MaxInt32 {
		panic(fmt.Sprintf("committee: cannot draw %d slots for %d claims", slots, claims))
	}
	key := canon.New("draw").Bytes(sealID).Uint(uint64(round)).
		Uint(uint64(claims)).Uint(uint64(slots)).Uint(total).Sum()
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // a SHA-256 digest is always a valid key
	}
	return &Draw{
		shuffle: newShuffle(block, claims, slots, shufflePasses),
		block:   block,
		strata:  uint64(claims) * uint64(slots),
		total:   total,
	}
}

// Committee returns the table row that holds each of the claim's slots, in
// slot order. It panics if the claim is out of range or the table's total is
// not the draw's.
func (d *Draw) Committee(t *Table, claim int) []uint32 {
	if uint64(claim) >= d.shuffle.claims || t.Total() != d.total {
		panic(fmt.Sprintf("committee: claim %d on total weight %d is not in a draw of %d claims on %d",
			claim, t.Total(), d.shuffle.claims, d.total))
	}
	rows := make([]uint32, d.shuffle.slots)
	var buffer [Slots]uint64
	for first := 0; first < len(rows); first += Slots {
		positions := buffer[:min(Slots, len(rows)-first)]
		d.shuffle.positions(positions, uint64(claim), uint64(first))
		d.holders(t, positions, rows[first:])
	}
	return rows
}

// holders fills rows with the row that holds each position.
func (d *Draw) holders(t *Table, positions []uint64, rows []uint32) {
	// Rounding down keeps the guide's answer at or before the right row. The
	// look-ups have a loop of their own so that their cache misses overlap.
	step := math.MaxUint64 / d.strata
	for i, position := range positions {
		rows[i] = t.guide[position*step>>t.guideShift]
	}
	for i, position := range positions {
		row := rows[i]
		for !productLess(position, d.total, t.ends[row], d.strata) {
			row++ // this seat ends before the stratum starts
		}
		// Most strata lie within one seat, and then the point does not matter.
		if productLess(t.ends[row], d.strata, position+1, d.total) {
			row = t.holder(d.point(position), row)
		}
		rows[i] = row
	}
}

// point returns the random point of the weight line in a position's stratum.
func (d *Draw) point(position uint64) uint64 {
	// The leading 1 keeps these blocks apart from the shuffle's key stream.
	block := [aes.BlockSize]byte{7: 1}
	binary.BigEndian.PutUint64(block[8:], position)
	d.block.Encrypt(block[:], block[:])
	jitter := scale(binary.BigEndian.Uint64(block[:]), d.total)
	return mulAddDiv(position, d.total, jitter, d.strata)
}

// productLess reports whether a*b < c*d.
func productLess(a, b, c, d uint64) bool {
	leftHigh, leftLow := bits.Mul64(a, b)
	rightHigh, rightLow := bits.Mul64(c, d)
	_, borrow := bits.Sub64(leftLow, rightLow, 0)
	_, borrow = bits.Sub64(leftHigh, rightHigh, borrow)
	return borrow != 0
}

// mulAddDiv returns (a*b + c) / divisor rounded down, which must fit 64 bits.
func mulAddDiv(a, b, c, divisor uint64) uint64 {
	high, low := bits.Mul64(a, b)
	low, carry := bits.Add64(low, c, 0)
	quotient, _ := bits.Div64(high+carry, low, divisor)
	return quotient
}
