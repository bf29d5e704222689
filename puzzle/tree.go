package puzzle

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
)

// Tree is a Merkle tree over the outputs of a claim. It is safe for concurrent use.
//
// One from a [Builder] that has dropped outputs needs some of them again: see [Tree.Missing].
type Tree struct {
	rows
	score uint64
	// restored maps the first unit of a block to the row of its outputs.
	restored sync.Map
}

// NewTree commits to the outputs of units 0, 1, 2 and so on, laid end to end.
// They are [OutputSize] bytes each in either layout. Bytes after the last
// whole output are ignored. Nothing is ever missing from the tree.
func (l Layout) NewTree(salt Salt, outputs []byte) *Tree {
	b := l.NewBuilder(salt, MaxScore)
	b.Append(outputs)
	return b.Tree(b.Units())
}

// Score returns the number of units.
func (t *Tree) Score() uint64 { return t.score }

// Root returns the 32-byte commitment that a claim carries. It panics if a block is missing.
func (t *Tree) Root() []byte {
	top := t.node(t.layout.heightOver(t.score), 0)
	if t.layout == Wide {
		return hashRoot(t.score, node(top))
	}
	return hashCompactRoot(t.score, compactNode(top))
}

// Open returns the picked outputs in draw order, each of [Layout.OutputSize]
// bytes, and one proof for them all. It panics if a block is missing for the
// picks, or unless each is below the score, as those from [Pick] are.
func (t *Tree) Open(picks Picks) (outputs, proof []byte) {
	draws, ok := sortDraws(&picks, t.score)
	if !ok {
		panic(fmt.Sprintf("puzzle: picks are not for a tree of %d units", t.score))
	}
	outputs = make([]byte, 0, Samples*t.layout.OutputSize())
	for _, unit := range picks {
		outputs = append(outputs, t.output(unit)...)
	}
	proof = make([]byte, 0, t.layout.ProofSize(t.score))
	if t.layout == Wide {
		return outputs, t.proveWide(proof, span{0, t.score}, draws[:])
	}
	return outputs, t.proveCompact(proof, draws[:])
}

// Block is a run of units whose outputs were dropped, and whose node was kept.
type Block struct{ First, Units uint64 }

// Missing returns the blocks to give to [Tree.Restore] before asking for the root, and for an opening of any picks.
func (t *Tree) Missing(picks ...uint64) []Block {
	size := t.blockUnits()
	var blocks []Block
	need := func(unit uint64) {
		block := Block{First: unit - unit%size, Units: size}
		if t.findOutput(unit) == nil && !slices.Contains(blocks, block) {
			blocks = append(blocks, block)
		}
	}
	if t.score%size != 0 {
		need(t.score - 1)
	}
	for _, unit := range picks {
		need(unit)
	}
	return blocks
}

// Restore takes the outputs of a missing block, of [OutputSize] bytes each.
// It reports whether they are those that the builder was given, and ignores them if not.
func (t *Tree) Restore(block Block, outputs []byte) bool {
	again := row{first: block.First, size: t.layout.OutputSize(), items: t.layout.appendOpened(nil, outputs)}
	subtree := Tree{score: block.First + block.Units, rows: rows{layout: t.layout, salt: t.salt, outputs: again}}
	position := block.First / block.Units
	if !bytes.Equal(subtree.node(t.blockHeight, position), t.levels[t.blockHeight].at(position)) {
		return false
	}
	t.restored.Store(block.First, again)
	return true
}

// findOutput returns a unit's output, or nil if it is missing.
func (t *Tree) findOutput(unit uint64) []byte {
	if output := t.outputs.at(unit); output != nil {
		return output
	}
	block, found := t.restored.Load(unit - unit%t.blockUnits())
	if !found {
		return nil
	}
	return block.(row).at(unit)
}

func (t *Tree) output(unit uint64) []byte {
	output := t.findOutput(unit)
	if output == nil {
		panic(fmt.Sprintf("puzzle: the block of unit %d was not restored", unit))
	}
	return output
}

// node returns a node, which it hashes anew if it was dropped, or if the score ends under it.
func (t *Tree) node(height int, position uint64) []byte {
	size := t.layout.unitsUnder(height)
	first, end := position*size, (position+1)*size
	if end <= t.score && height < len(t.levels) {
		if kept := t.levels[height].at(position); kept != nil {
			return kept
		}
	}
	var content []byte
	switch {
	case height == 0:
		for unit := first; unit < min(end, t.score); unit++ {
			content = append(content, t.output(unit)...)
		}
	case first+size/2 < t.score:
		content = slices.Concat(t.node(height-1, 2*position), t.node(height-1, 2*position+1))
	default:
		content = t.node(height-1, 2*position)
	}
	return t.appendNodes(nil, height, position, content)
}
