//go:build !purego

package puzzle

import (
	"context"
	"encoding/binary"
	"math"
	"math/big"

	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

var (
	haveWide  = cpu.X86.HasAVX512F
	havePairs = cpuid.CPU.Has(cpuid.SHA)
)

// block is one padded SHA-256 block for each lane, indexed by word, then lane.
type block [16][Lanes]uint32

func chainWidth() int {
	switch {
	case haveWide:
		return Lanes
	case havePairs:
		return len(pair{})
	default:
		return 1
	}
}

// compute computes up to Lanes units. The steps of one chain are serial, but
// different units share nothing.
func (c chain) compute(ctx context.Context, units []Unit, outputs []Output) {
	switch {
	case havePairs && (!haveWide || len(units) <= len(pair{})):
		c.inPairs(ctx, units, outputs)
	case haveWide:
		c.sideBySide(ctx, units, outputs)
	default:
		c.oneByOne(ctx, units, outputs)
	}
}

func (c chain) sideBySide(ctx context.Context, units []Unit, outputs []Output) {
	var b block
	for lane, unit := range units {
		for w := range len(unit.Job) / 4 {
			b[w][lane] = binary.BigEndian.Uint32(unit.Job[4*w:])
		}
		b[8][lane], b[9][lane] = uint32(unit.Index>>32), uint32(unit.Index)
		b[10][lane], b[15][lane] = 1<<31, 40*8 // SHA-256's padding of 40 bytes
	}
	for left := c.steps; left > 0; left = stepsAfterCall(ctx, left) {
		b.advance(min(left, stepsPerCall))
	}
	for lane := range units {
		for w := range OutputSize / 4 {
			binary.BigEndian.PutUint32(outputs[lane][4*w:], b[w][lane])
		}
	}
}

// advance is not inlined because its prologue is where the scheduler gets in.
//
//go:noinline
func (b *block) advance(steps uint32) { hashLanes(b, sha256Constants, steps) }

// hashLanes replaces each lane's block by the padded block of its own hash,
// steps times. Steps is at least 1.
//
//go:noescape
func hashLanes(b *block, c *constants, steps uint32)

// constants are those of FIPS 180-4, sections 4.2.2 and 5.3.3: the leading
// bits of the fractions of the cube and square roots of the first primes.
type constants struct {
	rounds  [64]uint32
	initial [8]uint32
	// packed is initial in the order of the SHA extensions.
	packed [8]uint32
	// padding follows a message of 32 bytes.
	padding [8]uint32
}

var sha256Constants = func() *constants {
	fraction := func(x float64) uint32 { return uint32(uint64(x * (1 << 32))) }
	var c constants
	for n, i := int64(2), 0; i < len(c.rounds); n++ {
		if !big.NewInt(n).ProbablyPrime(0) {
			continue
		}
		c.rounds[i] = fraction(math.Cbrt(float64(n)))
		if i < len(c.initial) {
			c.initial[i] = fraction(math.Sqrt(float64(n)))
		}
		i++
	}
	for i, from := range [...]int{5, 4, 1, 0, 7, 6, 3, 2} {
		c.packed[i] = c.initial[from]
	}
	c.padding = [8]uint32{0: 1 << 31, 7: 32 * 8}
	return &c
}()
