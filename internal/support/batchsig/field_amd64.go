//go:build !purego

package batchsig

import (
	"encoding/binary"
	"math/big"
	"slices"
)

const (
	// width is how many numbers or points are worked on at once, each in a place of its own.
	width    = 8
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// element is a number modulo 2^255 - 19 for each place, in five limbs, lowest first.
// The processor multiplies only 52 bits of a limb. Every function takes any limbs below 2^52, and gives such ones.
type element [5][width]uint64

// In these four, out may be an operand.

//go:noescape
func mul(out, a, b *element)

//go:noescape
func square(out, a *element, times int)

//go:noescape
func add(out, a, b *element)

//go:noescape
func sub(out, a, b *element)

var (
	prime     = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	zero, one = constant(big.NewInt(0)), constant(big.NewInt(1))
	// curveD is the constant of the curve's equation, -x² + y² = 1 + d x² y².
	curveD         = constant(new(big.Int).Mul(big.NewInt(-121665), new(big.Int).ModInverse(big.NewInt(121666), prime)))
	rootOfMinusOne = constant(new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(prime, 2), prime))
)

func constant(value *big.Int) *element {
	encoded := new(big.Int).Mod(value, prime).FillBytes(make([]byte, 32))
	slices.Reverse(encoded)
	e := new(element)
	for place := range width {
		e.setBytes(place, (*[32]byte)(encoded))
	}
	return e
}

// setBytes reads 255 little-endian bits into one place.
func (e *element) setBytes(place int, encoded *[32]byte) {
	for i := range e {
		at := min(i*limbBits/8, len(encoded)-8)
		e[i][place] = binary.LittleEndian.Uint64(encoded[at:]) >> (i*limbBits - 8*at) & limbMask
	}
}

// copyPlace sets one place from any place of another element.
func (e *element) copyPlace(place int, from *element, fromPlace int) {
	to, at := place%width, fromPlace%width
	e[0][to], e[1][to], e[2][to], e[3][to], e[4][to] = from[0][at], from[1][at], from[2][at], from[3][at], from[4][at]
}

// reduced returns the limbs of one place's least remainder.
func (e *element) reduced(place int) (limbs [5]uint64) {
	for i := range limbs {
		limbs[i] = e[i][place]
	}
	addAndCarry := func(carry uint64) (excess uint64) {
		for i := range limbs {
			carry += limbs[i]
			limbs[i], carry = carry&limbMask, carry>>limbBits
		}
		return carry
	}
	for excess := addAndCarry(0); excess > 0; {
		excess = addAndCarry(19 * excess)
	}
	// The number is now under 2^255. It is not under the prime if adding 19 takes it past that.
	small := limbs
	if excess := addAndCarry(19); excess == 0 {
		return small
	}
	return limbs
}

func (e *element) isZero(place int) bool { return e.reduced(place) == [5]uint64{} }

// powerForRoot sets out to a^(2^252 - 3), which is a^((p-5)/8). It overwrites scratch.
func powerForRoot(out, a, scratch *element) {
	// The exponent so far is a run of ones. That is doubled, and lengthened by one as the bits of its goal say.
	const goal = 250
	*out = *a
	for bit, ones := 6, 1; bit >= 0; bit, ones = bit-1, goal>>bit {
		square(scratch, out, ones)
		mul(out, out, scratch)
		if goal>>bit&1 == 1 {
			square(out, out, 1)
			mul(out, out, a)
		}
	}
	square(out, out, 2)
	mul(out, out, a)
}
