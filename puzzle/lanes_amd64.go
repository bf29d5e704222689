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

// mostForPairs is the most hashes for which pairs beat lanes, which take as
// long however few of them are in use.
const mostForPairs = 4

func chainWidth() int {
	if haveLanes || havePairs {
		return Lanes
	}
	return 1
}

// compute computes up to Lanes units. The steps of one chain are serial, but
// different units share nothing.
func (c chain) compute(ctx context.Context, units []Unit, outputs []Output) {
	if !haveLanes && !havePairs {
		c.oneByOne(ctx, units, outputs)
		return
	}
	var h hashes
	records, f := &fillLanes(units)[0].Job[0], &unitFormat
	for left := c.steps; left > 0; left = stepsAfterCall(ctx, left) {
		h.hash(records, f, len(units), min(left, stepsPerCall))
		records, f = &h.first[0][0], &hashesFormat
	}
	copy(outputs, h.first[:])
}

// hashSome hashes up to Lanes messages.
func hashSome(messages []message, sums []Output) {
	if !haveLanes && !havePairs {
		hashOneByOne(messages, sums)
		return
	}
	var h hashes
	h.hash(&fillLanes(messages)[0][0], &messageFormat, len(messages), 1)
	copy(sums, h.first[:])
}

// hashPadded hashes the listed messages, which have the same number of blocks.
func hashPadded(messages []Short, sums [][16]byte, list []uint8, blocks int) {
	if !havePairs {
		hashListed(messages, sums, list)
		return
	}
	for n := 0; n < len(list); n += 2 {
		i, j := list[n], list[min(n+1, len(list)-1)]
		hashPaddedPair(&sums[i], &sums[j], &messages[i].Bytes[0], &messages[j].Bytes[0], sha256Constants, blocks)
	}
}

// hash hashes each of the first count records, then that hash, and so on, steps
// times in all. There must be Lanes records, and count and steps are at least 1.
// It is not inlined because its prologue is where the scheduler gets in.
//
//go:noinline
func (h *hashes) hash(records *byte, f *format, count int, steps uint32) {
	if haveLanes && (!havePairs || count > mostForPairs) {
		hashLanes(h, records, f, sha256Constants, steps)
		return
	}
	hashPairs(h, records, f, sha256Constants, count)
	if steps > 1 {
		rehashPairs(h, sha256Constants, count, steps-1)
	}
}

//go:noescape
func hashLanes(h *hashes, records *byte, f *format, c *constants, steps uint32)

//go:noescape
func hashPairs(h *hashes, records *byte, f *format, c *constants, count int)

//go:noescape
func hashPaddedPair(firstSum, secondSum *[16]byte, first, second *byte, c *constants, blocks int)

// rehashPairs replaces each hash with its own, steps times. It is an eighth faster than hashPairs: see journal/lanes.md.
//
//go:noescape
func rehashPairs(h *hashes, c *constants, count int, steps uint32)

// constants are those of FIPS 180-4, sections 4.2.2 and 5.3.3: the leading
// bits of the fractions of the cube and square roots of the first primes.
type constants struct {
	rounds  [64]uint32
	initial [8]uint32
	// packed is initial in the order of the SHA extensions.
	packed [8]uint32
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
	return &c
}()
