//go:build !purego

package puzzle

import (
	"context"
	"encoding/binary"
)

// pair is one padded SHA-256 block for each of two chains.
type pair [2][16]uint32

// inPairs computes up to Lanes units, two at a time.
func (c chain) inPairs(ctx context.Context, units []Unit, outputs []Output) {
	first := [16]uint32{10: 1 << 31, 15: 40 * 8} // SHA-256's padding of 40 bytes
	// Every pair is filled before any is hashed, so that no load waits for a store.
	var pairs [Lanes / 2]pair
	for i, unit := range units {
		b := &pairs[i/2][i%2]
		*b = first
		for w := range len(unit.Job) / 4 {
			b[w] = binary.BigEndian.Uint32(unit.Job[4*w:])
		}
		b[8], b[9] = uint32(unit.Index>>32), uint32(unit.Index)
	}
	for i := range (len(units) + 1) / 2 {
		for left := c.steps; left > 0; left = stepsAfterCall(ctx, left) {
			pairs[i].advance(min(left, stepsPerCall))
		}
	}
	for i := range units {
		b, output := &pairs[i/2][i%2], &outputs[i]
		binary.BigEndian.PutUint64(output[:], uint64(b[0])<<32|uint64(b[1]))
		binary.BigEndian.PutUint64(output[8:], uint64(b[2])<<32|uint64(b[3]))
	}
}

// advance is not inlined because its prologue is where the scheduler gets in.
//
//go:noinline
func (p *pair) advance(steps uint32) { hashPair(p, sha256Constants, steps) }

// hashPair replaces each block by the padded block of its own hash, steps
// times. Steps is at least 1.
//
//go:noescape
func hashPair(p *pair, c *constants, steps uint32)
