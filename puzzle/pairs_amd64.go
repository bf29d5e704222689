//go:build !purego

package puzzle

import (
	"context"
	"encoding/binary"
)

// pair is one padded SHA-256 block for each of two chains.
type pair [2][16]uint32

// pairs holds Lanes blocks. All are filled before any is hashed, so that no
// load waits for a store.
type pairs [Lanes / 2]pair

// inPairs computes up to Lanes units, two at a time.
func (c chain) inPairs(ctx context.Context, units []Unit, outputs []Output) {
	var p pairs
	for i := range units {
		b, unit := &p[i/2][i%2], &units[i]
		readWords(b[:], unit.Job[:])
		b[8], b[9] = uint32(unit.Index>>32), uint32(unit.Index)
		b[10], b[15] = 1<<31, unitBits
	}
	for i := range (len(units) + 1) / 2 {
		for left := c.steps; left > 0; left = stepsAfterCall(ctx, left) {
			p[i].advance(min(left, stepsPerCall))
		}
	}
	p.store(outputs[:len(units)])
}

// hashInPairs hashes up to Lanes messages, two at a time.
func hashInPairs(messages []message, sums []Output) {
	var p pairs
	for i := range messages {
		b, m := &p[i/2][i%2], &messages[i]
		readWords(b[:], m[:])
		// The last three bytes share a word with the padding's one bit.
		b[13], b[15] = binary.BigEndian.Uint32(m[len(m)-4:])<<8|1<<7, messageBits
	}
	for i := range (len(messages) + 1) / 2 {
		p[i].advance(1)
	}
	p.store(sums[:len(messages)])
}

// readWords reads every whole big-endian word of bytes.
func readWords(words []uint32, bytes []byte) {
	for w := range len(bytes) / 4 {
		words[w] = binary.BigEndian.Uint32(bytes[4*w:])
	}
}

func (p *pairs) store(sums []Output) {
	for i := range sums {
		b, sum := &p[i/2][i%2], &sums[i]
		binary.BigEndian.PutUint64(sum[:], uint64(b[0])<<32|uint64(b[1]))
		binary.BigEndian.PutUint64(sum[8:], uint64(b[2])<<32|uint64(b[3]))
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
