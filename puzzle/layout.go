package puzzle

import (
	"math/bits"
	"slices"

	"kestrelgrid.example/assay/internal/support/canon"
)

// Layout is the form of a claim's tree and of its opening.
type Layout uint8

const (
	// Wide is the layout of claims under rules 1 and 2. It ignores the salt.
	Wide Layout = iota
	// Compact is the layout from rules 3 on. Its openings are a third smaller.
	Compact
)

// Salt makes the hashes of a compact tree differ from those of every other claim.
type Salt [16]byte

// NewSalt returns the salt of the host with the given public key.
func NewSalt(network []byte, epoch uint64, host []byte) Salt {
	sum := canon.New("salt").Bytes(network).Uint(epoch).SumAfter(host)
	return Salt(sum[:])
}

// sizes are the bytes of an opened output and of a node, and the outputs in a leaf.
type sizes struct{ output, node, leafUnits int }

var layoutSizes = [...]sizes{
	Wide:    {output: OutputSize, node: wideNodeSize, leafUnits: wideLeafUnits},
	Compact: {output: ShortSize, node: compactNodeSize, leafUnits: compactLeafUnits},
}

// OutputSize returns how many of an output's first bytes an opening holds.
func (l Layout) OutputSize() int { return layoutSizes[l].output }

// appendOpened appends the part that an opening holds of each whole output.
func (l Layout) appendOpened(opened, outputs []byte) []byte {
	units := len(outputs) / OutputSize
	if l == Wide {
		return append(opened, outputs[:units*OutputSize]...)
	}
	start := len(opened)
	opened = slices.Grow(opened, units*ShortSize)[:start+units*ShortSize]
	for i := range units {
		*(*short)(opened[start+i*ShortSize:]) = short(outputs[i*OutputSize:])
	}
	return opened
}

// unitsUnder returns how many units a node of some height has room for. Leaves have height 0.
func (l Layout) unitsUnder(height int) uint64 { return uint64(layoutSizes[l].leafUnits) << height }

// heightOver returns the height of the lowest node that has room for so many units.
func (l Layout) heightOver(units uint64) int {
	return bits.Len64((max(units, 1) - 1) / l.unitsUnder(0))
}

// MaxProofSize returns the size in bytes of the largest valid proof.
func (l Layout) MaxProofSize() int { return l.ProofSize(MaxScore) }

// ProofSize returns a size in bytes that no valid proof for this score exceeds.
func (l Layout) ProofSize(score uint64) int {
	s := layoutSizes[l]
	leaves := (min(max(score, 1), MaxScore)-1)/uint64(s.leafUnits) + 1
	// A proof grows with the leaves that it opens, at least until every other one is.
	return max(s.proofSize(leaves, leaves), s.proofSize(leaves, parents(leaves)))
}

// proofSize bounds a proof that opens as many leaves as it can, up to most.
// The paths to them form a tree, which has one more end than it has inner
// nodes. Each end is an opened leaf or a node of the proof.
func (s sizes) proofSize(leaves, most uint64) int {
	opened := min(most, Samples)
	ends := uint64(1)
	for width := leaves; width > 1; {
		width = parents(width)
		ends += min(width, opened)
	}
	return int(opened)*(s.leafUnits-1)*s.output + int(ends-opened)*s.node
}

// parents returns the width of the level above one of the given width.
func parents(width uint64) uint64 { return (width + 1) / 2 }
