package puzzle

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"kestrelgrid.example/assay/internal/canon"
)

const (
	// nodeSize cuts SHA-256 to 192 bits, so that a tag and two children fit
	// one block of the hash, and proofs are a quarter smaller.
	nodeSize = 24
	// leafUnits is the number of outputs in a leaf. An output is smaller than
	// a node, so it is cheaper to send a neighbour than the neighbour's hash.
	leafUnits = 2

	leafTag  = 0
	innerTag = 1
)

type node [nodeSize]byte

// span is the units from lo to hi-1, which one node of the tree covers.
type span struct{ lo, hi uint64 }

func (s span) isLeaf() bool { return s.hi-s.lo <= leafUnits }

// split gives the left child the largest power of two that leaves the right
// child something, as RFC 6962 does.
func (s span) split() (left, right span) {
	mid := s.lo + 1<<(bits.Len64(s.hi-s.lo-1)-1)
	return span{s.lo, mid}, span{mid, s.hi}
}

func hashLeaf(outputs []byte) node {
	in := [1 + leafUnits*OutputSize]byte{leafTag}
	n := copy(in[1:], outputs)
	sum := sha256.Sum256(in[:1+n])
	return node(sum[:nodeSize])
}

func hashInner(left, right node) node {
	in := [1 + 2*nodeSize]byte{innerTag}
	copy(in[1:], left[:])
	copy(in[1+nodeSize:], right[:])
	sum := sha256.Sum256(in[:])
	return node(sum[:nodeSize])
}

// hashRoot binds the top node to the score, which fixes the tree's shape.
func hashRoot(score uint64, top node) []byte {
	return canon.New("root").Uint(score).Bytes(top[:]).Sum()
}

// draw packs a picked unit above its sample number, so that plain integer
// order is the order of the tree.
type draw uint64

func (d draw) unit() uint64   { return uint64(d) / Samples }
func (d draw) sample() uint64 { return uint64(d) % Samples }

// sortDraws orders picks by unit. It reports false if one is not below score.
func sortDraws(picks *Picks, score uint64) (draws [Samples]draw, ok bool) {
	for s, unit := range picks {
		if unit >= score {
			return draws, false
		}
		draws[s] = draw(unit*Samples + uint64(s))
	}
	slices.Sort(draws[:])
	return draws, true
}

// cut divides sorted draws into those below a unit and the rest.
func cut(draws []draw, unit uint64) (below, rest []draw) {
	n := 0
	for n < len(draws) && draws[n].unit() < unit {
		n++
	}
	return draws[:n], draws[n:]
}
