package puzzle

import "fmt"

// Tree is a Merkle tree over the outputs of a claim. It is immutable.
type Tree struct {
	layout  Layout
	outputs []byte
	nodes   interface {
		root() []byte
		// prove appends the proof for draws, which are sorted.
		prove(proof []byte, draws []draw) []byte
	}
}

// NewTree commits to the outputs of units 0, 1, 2 and so on, laid end to end.
// They are [OutputSize] bytes each in either layout. The tree keeps outputs,
// which the caller may append to but must not change. Bytes after the last
// whole output are ignored.
func (l Layout) NewTree(salt Salt, outputs []byte) *Tree {
	t := &Tree{layout: l, outputs: outputs[:len(outputs)-len(outputs)%OutputSize]}
	if l == Wide {
		t.nodes = newWideTree(t.outputs)
	} else {
		t.nodes = newCompactTree(salt, t.outputs)
	}
	return t
}

// Score returns the number of units.
func (t *Tree) Score() uint64 { return uint64(len(t.outputs)) / OutputSize }

// Root returns the 32-byte commitment that a claim carries.
func (t *Tree) Root() []byte { return t.nodes.root() }

// Open returns the picked outputs in draw order, each of [Layout.OutputSize]
// bytes, and one proof for them all. It panics unless every pick is below the
// score, as those from [Pick] are.
func (t *Tree) Open(picks Picks) (outputs, proof []byte) {
	draws, ok := sortDraws(&picks, t.Score())
	if !ok {
		panic(fmt.Sprintf("puzzle: picks are not for a tree of %d units", t.Score()))
	}
	size := t.layout.OutputSize()
	outputs = make([]byte, 0, Samples*size)
	for _, unit := range picks {
		outputs = append(outputs, t.outputs[unit*OutputSize:][:size]...)
	}
	return outputs, t.nodes.prove(make([]byte, 0, t.layout.ProofSize(t.Score())), draws[:])
}
