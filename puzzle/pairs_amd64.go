//go:build !purego

package puzzle

import "encoding/binary"

// pair is one padded SHA-256 block for each of two chains.
type pair [2][16]uint32

// inPairs computes up to lanes units, two at a time.
func (c chain) inPairs(job Job, units []uint64, outputs *[lanes]Output) {
	first := [16]uint32{10: 1 << 31, 15: 40 * 8} // SHA-256's padding of 40 bytes
	for w := range len(job) / 4 {
		first[w] = binary.BigEndian.Uint32(job[4*w:])
	}
	for from := 0; from < len(units); from += len(pair{}) {
		p := pair{first, first}
		some := units[from:min(from+len(p), len(units))]
		for i, unit := range some {
			p[i][8], p[i][9] = uint32(unit>>32), uint32(unit)
		}
		for left := c.steps; left > 0; left -= min(left, stepsPerCall) {
			p.advance(min(left, stepsPerCall))
		}
		for i := range some {
			for w := range OutputSize / 4 {
				binary.BigEndian.PutUint32(outputs[from+i][4*w:], p[i][w])
			}
		}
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
