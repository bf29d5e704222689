package puzzle

import (
	"crypto/sha256"
	"math/bits"

	"kestrelgrid.example/assay/internal/support/canon"
)

const (
	// wideNodeSize cuts SHA-256 to 192 bits, so that a tag and two children fit
	// one block of the hash, and proofs are a quarter smaller.
	wideNodeSize = 24
	// wideLeafUnits is the number of outputs in a leaf. An output is smaller than
	// a node, so it is cheaper to send a neighbour than the neighbour's hash.
	wideLeafUnits = 2

	leafTag  = 0
	innerTag = 1
)

type node [wideNodeSize]byte

// span is the units from lo to hi-1, which one node of the tree covers.
type span struct{ lo, hi uint64 }

func (s span) isLeaf() bool { return s.hi-s.lo <= wideLeafUnits }

// split gives the left child the largest power of two that leaves the right
// child something, as RFC 6962 does.
func (s span) split() (left, right span) {
	mid := s.lo + 1<<(bits.Len64(s.hi-s.lo-1)-1)
	return span{s.lo, mid}, span{mid, s.hi}
}

func hashLeaf(outputs []byte) node {
	in := [1 + wideLeafUnits*OutputSize]byte{leafTag}
	n := copy(in[1:], outputs)
	sum := sha256.Sum256(in[:1+n])
	return node(sum[:wideNodeSize])
}

func hashInner(left, right node) node {
	in := [1 + 2*wideNodeSize]byte{innerTag}
	copy(in[1:], left[:])
	copy(in[1+wideNodeSize:], right[:])
	sum := sha256.Sum256(in[:])
	return node(sum[:wideNodeSize])
}

// hashRoot binds the top node to the score, which fixes the tree's shape.
func hashRoot(score uint64, top node) []byte {
	return canon.New("root").Uint(score).Bytes(top[:]).Sum()
}

// cut divides sorted draws into those below a unit and the rest.
func cut(draws []draw, unit uint64) (below, rest []draw) {
	n := 0
	for n < len(draws) && draws[n].unit() < unit {
		n++
	}
	return draws[:n], draws[n:]
}

// appendWideNodes is appendNodes for the [Wide] layout. A child with no sibling takes its parent's place.
func appendWideNodes(nodes []byte, height int, contents []byte) []byte {
	for {
		var parent node
		var taken int
		switch {
		case height == 0:
			taken = min(len(contents), wideLeafUnits*OutputSize)
			parent = hashLeaf(contents[:taken])
		case len(contents) == wideNodeSize:
			parent, taken = node(contents), wideNodeSize
		default:
			parent, taken = hashInner(node(contents), node(contents[wideNodeSize:])), 2*wideNodeSize
		}
		nodes, contents = append(nodes, parent[:]...), contents[taken:]
		if len(contents) == 0 {
			return nodes
		}
	}
}

// proveWide adds, from left to right, whatever under s the draws leave out.
func (t *Tree) proveWide(proof []byte, s span, draws []draw) []byte {
	switch {
	case len(draws) == 0:
		height := Wide.heightOver(s.hi - s.lo)
		return append(proof, t.node(height, s.lo/Wide.unitsUnder(height))...)
	case s.isLeaf():
		for unit := s.lo; unit < s.hi; unit++ {
			var here []draw
			if here, draws = cut(draws, unit+1); len(here) == 0 {
				proof = append(proof, t.output(unit)...)
			}
		}
		return proof
	default:
		left, right := s.split()
		below, rest := cut(draws, right.lo)
		return t.proveWide(t.proveWide(proof, left, below), right, rest)
	}
}
