//go:build !purego

package puzzle

import (
	"context"
	"math"
	"math/big"

	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

var (
	haveLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
	havePairs = cpuid.CPU.Has(cpuid.SHA)
)

const (
	// mostForPairs is the most hashes for which pairs beat lanes, which take
	// as long however few of them are in use.
	mostForPairs = 4

	// SHA-256's padding ends with the length of the message in bits.
	unitBits    = 8 * uint32(len(Job{})+8)
	messageBits = 8 * uint32(len(message{}))
)

// block is one padded SHA-256 block for each lane, indexed by word, then lane.
type block [16][Lanes]uint32

func chainWidth() int {
	switch {
	case haveLanes:
		return Lanes
	case havePairs:
		return len(pair{})
	default:
		return 1
	}
}

func usePairs(hashes int) bool { return havePairs && (!haveLanes || hashes <= mostForPairs) }

// compute computes up to Lanes units. The steps of one chain are serial, but
// different units share nothing.
func (c chain) compute(ctx context.Context, units []Unit, outputs []Output) {
	switch {
	case usePairs(len(units)):
		c.inPairs(ctx, units, outputs)
	case haveLanes:
		var b block
		b.loadUnits(fillLanes(units))
		for left := c.steps; left > 0; left = stepsAfterCall(ctx, left) {
			b.advance(min(left, stepsPerCall))
		}
		b.store(outputs)
	default:
		c.oneByOne(ctx, units, outputs)
	}
}

// hashSome hashes up to Lanes messages.
func hashSome(messages []message, sums []Output) {
	switch {
	case usePairs(len(messages)):
		hashInPairs(messages, sums)
	case haveLanes:
		var b block
		b.loadMessages(fillLanes(messages))
		b.advance(1)
		b.store(sums)
	default:
		hashOneByOne(messages, sums)
	}
}

// fillLanes returns records, or a copy with zeros added if there are too few.
// It is inlined, which keeps the copy on the stack.
func fillLanes[Record any](records []Record) *[Lanes]Record {
	if len(records) == Lanes {
		return (*[Lanes]Record)(records)
	}
	var padded [Lanes]Record
	copy(padded[:], records)
	return &padded
}

// store writes as many of the hashes as sums has room for.
func (b *block) store(sums []Output) {
	var all [Lanes]Output
	storeSums(&all, b, &bigEndian)
	copy(sums, all[:])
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
