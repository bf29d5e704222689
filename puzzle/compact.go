package puzzle

import (
	"encoding/binary"
	"math/bits"

	"kestrelgrid.example/assay/internal/support/canon"
)

// journal/compact-opening.md says why these sizes are safe.
const (
	compactNodeSize = 16
	// compactLeafUnits short outputs are as long as two nodes.
	compactLeafUnits = 2 * compactNodeSize / ShortSize

	// A node is the hash of the salt, one byte of height, six bytes of
	// position in its level, and its content.
	contentOffset = len(Salt{}) + 7
	// heightShift puts the height above the position.
	heightShift = 6 * 8
)

type (
	short       = [ShortSize]byte
	compactNode = [compactNodeSize]byte
	// content is what a node commits to: a leaf's outputs, or two children.
	content = [2 * compactNodeSize]byte
	message = [contentOffset + len(content{})]byte
)

// address writes a node's height and position into m, and returns the place
// for its content, whose first byte is overwritten.
func address(m *message, height int, position uint64) *content {
	binary.BigEndian.PutUint64(m[len(Salt{}):], (uint64(height)<<heightShift|position)<<8)
	return (*content)(m[contentOffset:])
}

// shortAt returns the place of a unit's output in its leaf.
func shortAt(c *content, unit uint64) *short { return (*short)(c[unit%compactLeafUnits*ShortSize:]) }

// childAt returns the place of a node in its parent.
func childAt(c *content, position uint64) *compactNode {
	return (*compactNode)(c[position%2*compactNodeSize:])
}

// firstLeaf returns the leaf of the first draw, and how many of the draws are in
// it. Unpicked has a bit for each of its other units that is below the score.
func firstLeaf(draws []draw, score uint64) (leaf uint64, picks int, unpicked uint8) {
	leaf = draws[0].unit() / compactLeafUnits
	unpicked = 1<<min(score-leaf*compactLeafUnits, compactLeafUnits) - 1
	for ; picks < len(draws) && draws[picks].unit()/compactLeafUnits == leaf; picks++ {
		unpicked &^= 1 << (draws[picks].unit() % compactLeafUnits)
	}
	return leaf, picks, unpicked
}

// saltMessages puts the salt at the start of each message.
func saltMessages(messages []message, salt Salt) {
	for i := range messages {
		*(*Salt)(messages[i][:]) = salt
	}
}

// compactLeaves returns the number of leaves. An empty tree has one, of zeros.
func compactLeaves(score uint64) uint64 { return (max(score, 1)-1)/compactLeafUnits + 1 }

// hashCompactRoot binds the top node to the score, which fixes the tree's shape.
func hashCompactRoot(score uint64, top compactNode) []byte {
	return canon.New("compact-root").Uint(score).Bytes(top[:]).Sum()
}

// compactTree is the tree of the [Compact] layout. Its nodes add 25% to the outputs.
type compactTree struct {
	outputs []byte
	levels  [][]compactNode // from the leaves to the top
}

func newCompactTree(salt Salt, outputs []byte) *compactTree {
	t := &compactTree{outputs: outputs}
	var batch [Samples]message
	saltMessages(batch[:], salt)
	for width := compactLeaves(t.score()); ; width = parents(width) {
		level := make([]compactNode, width)
		for first := 0; first < len(level); first += len(batch) {
			messages := batch[:min(len(batch), len(level)-first)]
			for i := range messages {
				t.fill(&messages[i], len(t.levels), first+i)
			}
			HashBlocks(messages, level[first:])
		}
		t.levels = append(t.levels, level)
		if width == 1 {
			return t
		}
	}
}

// fill writes a node's message. Outputs and children past the end are zeros.
func (t *compactTree) fill(m *message, height, position int) {
	c := address(m, height, uint64(position))
	*c = content{}
	if height == 0 {
		outputs := t.outputs[position*compactLeafUnits*OutputSize:]
		for i := range min(compactLeafUnits, len(outputs)/OutputSize) {
			*shortAt(c, uint64(i)) = short(outputs[i*OutputSize:])
		}
		return
	}
	children := t.levels[height-1][2*position:]
	for i := range min(2, len(children)) {
		*childAt(c, uint64(i)) = children[i]
	}
}

func (t *compactTree) score() uint64 { return uint64(len(t.outputs)) / OutputSize }

func (t *compactTree) root() []byte {
	return hashCompactRoot(t.score(), t.levels[len(t.levels)-1][0])
}

// prove appends the unpicked outputs of each opened leaf, and then, level by
// level, the nodes that the level below does not give.
func (t *compactTree) prove(proof []byte, draws []draw) []byte {
	known := make([]uint64, 0, Samples)
	for len(draws) > 0 {
		leaf, picks, unpicked := firstLeaf(draws, t.score())
		for ; unpicked != 0; unpicked &= unpicked - 1 {
			unit := leaf*compactLeafUnits + uint64(bits.TrailingZeros8(unpicked))
			proof = append(proof, t.outputs[unit*OutputSize:][:ShortSize]...)
		}
		known = append(known, leaf)
		draws = draws[picks:]
	}
	for _, level := range t.levels {
		above := known[:0]
		for i := 0; i < len(known); i++ {
			sibling := known[i] ^ 1
			if i+1 < len(known) && known[i+1] == sibling {
				i++
			} else if sibling < uint64(len(level)) {
				proof = append(proof, level[sibling][:]...)
			}
			above = append(above, sibling/2)
		}
		known = above
	}
	return proof
}
