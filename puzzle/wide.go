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

// keptUnits sets how much of a wide tree is kept: only nodes over more units
// than this. They add 19% to the outputs, and opening rehashes the rest.
const keptUnits = 8

// wideTree is the tree of the [Wide] layout.
type wideTree struct {
	outputs []byte
	// kept is indexed by the unit at which a node splits, over keptUnits.
	// No two nodes split at the same unit.
	kept []node
}

func newWideTree(outputs []byte) *wideTree {
	t := &wideTree{outputs: outputs}
	t.kept = make([]node, t.whole().hi/keptUnits+1)
	t.build(t.whole())
	return t
}

func (t *wideTree) root() []byte { return hashRoot(t.whole().hi, t.node(t.whole())) }

func (t *wideTree) prove(proof []byte, draws []draw) []byte {
	return t.appendProof(proof, t.whole(), draws)
}

// appendProof adds, from left to right, whatever under s the draws leave out.
func (t *wideTree) appendProof(proof []byte, s span, draws []draw) []byte {
	switch {
	case len(draws) == 0:
		n := t.node(s)
		return append(proof, n[:]...)
	case s.isLeaf():
		for unit := s.lo; unit < s.hi; unit++ {
			var here []draw
			if here, draws = cut(draws, unit+1); len(here) == 0 {
				proof = append(proof, t.units(span{unit, unit + 1})...)
			}
		}
		return proof
	default:
		left, right := s.split()
		below, rest := cut(draws, right.lo)
		return t.appendProof(t.appendProof(proof, left, below), right, rest)
	}
}

// build fills in the kept nodes under s and returns its hash.
func (t *wideTree) build(s span) node {
	if s.hi-s.lo <= keptUnits {
		return t.node(s)
	}
	left, right := s.split()
	n := hashInner(t.build(left), t.build(right))
	t.kept[right.lo/keptUnits] = n
	return n
}

func (t *wideTree) node(s span) node {
	if s.isLeaf() {
		return hashLeaf(t.units(s))
	}
	left, right := s.split()
	if s.hi-s.lo > keptUnits {
		return t.kept[right.lo/keptUnits]
	}
	return hashInner(t.node(left), t.node(right))
}

func (t *wideTree) whole() span { return span{0, uint64(len(t.outputs)) / OutputSize} }

func (t *wideTree) units(s span) []byte { return t.outputs[s.lo*OutputSize : s.hi*OutputSize] }
