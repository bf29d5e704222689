package puzzle

import (
	"fmt"
	"math/bits"
)

// keptUnits sets how much of the tree is kept: only nodes over more units
// than this. They add 19% to the outputs, and Open rehashes the rest.
const keptUnits = 8

// Tree is a Merkle tree over the outputs of a claim. It is immutable.
type Tree struct {
	outputs []byte
	// kept is indexed by the unit at which a node splits, over keptUnits.
	// No two nodes split at the same unit.
	kept []node
}

// NewTree commits to the outputs of units 0, 1, 2 and so on, laid end to end.
// The tree keeps outputs, which the caller may append to but must not change.
// Bytes after the last whole output are ignored.
func NewTree(outputs []byte) *Tree {
	t := &Tree{outputs: outputs}
	t.kept = make([]node, t.Score()/keptUnits+1)
	t.build(t.whole())
	return t
}

// Score returns the number of units.
func (t *Tree) Score() uint64 { return uint64(len(t.outputs)) / OutputSize }

// Root returns the 32-byte commitment that a claim carries.
func (t *Tree) Root() []byte { return hashRoot(t.Score(), t.node(t.whole())) }

// Open returns the picked outputs in draw order and one proof for them all.
// It panics unless every pick is below the score, as those from [Pick] are.
func (t *Tree) Open(picks Picks) (outputs, proof []byte) {
	draws, ok := sortDraws(&picks, t.Score())
	if !ok {
		panic(fmt.Sprintf("puzzle: picks are not for a tree of %d units", t.Score()))
	}
	outputs = make([]byte, 0, Samples*OutputSize)
	for _, unit := range picks {
		outputs = append(outputs, t.units(span{unit, unit + 1})...)
	}
	return outputs, t.appendProof(make([]byte, 0, usualProofSize(t.Score())), t.whole(), draws[:])
}

// usualProofSize is a little more than nearly all proofs take: below the top
// levels, which the picks fill between them, each pick needs a node a level.
func usualProofSize(score uint64) int {
	return Samples * nodeSize * max(bits.Len64(score/Samples)-1, 1)
}

// appendProof adds, from left to right, whatever under s the draws leave out.
func (t *Tree) appendProof(proof []byte, s span, draws []draw) []byte {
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
func (t *Tree) build(s span) node {
	if s.hi-s.lo <= keptUnits {
		return t.node(s)
	}
	left, right := s.split()
	n := hashInner(t.build(left), t.build(right))
	t.kept[right.lo/keptUnits] = n
	return n
}

func (t *Tree) node(s span) node {
	if s.isLeaf() {
		return hashLeaf(t.units(s))
	}
	left, right := s.split()
	if s.hi-s.lo > keptUnits {
		return t.kept[right.lo/keptUnits]
	}
	return hashInner(t.node(left), t.node(right))
}

func (t *Tree) whole() span { return span{0, t.Score()} }

func (t *Tree) units(s span) []byte { return t.outputs[s.lo*OutputSize : s.hi*OutputSize] }
