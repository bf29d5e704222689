package puzzle

import (
	"encoding/binary"
	"math/bits"
	"slices"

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

// appendCompactNodes is appendNodes for the [Compact] layout. Outputs and children past the end are zeros.
func appendCompactNodes(nodes []byte, salt Salt, height int, position uint64, contents []byte) []byte {
	var messages [Lanes]message
	var sums [Lanes]compactNode
	saltMessages(messages[:], salt)
	left := (max(len(contents), 1)-1)/len(content{}) + 1
	nodes = slices.Grow(nodes, left*compactNodeSize)
	for ; left > 0; left -= Lanes {
		batch := messages[:min(left, Lanes)]
		for i := range batch {
			c := address(&batch[i], height, position)
			*c = content{}
			taken := copy(c[:], contents)
			contents = contents[taken:]
			position++
		}
		HashBlocks(batch, sums[:])
		for i := range batch {
			nodes = append(nodes, sums[i][:]...)
		}
	}
	return nodes
}

// proveCompact appends the unpicked outputs of each opened leaf, and then, level by
// level, the nodes that the level below does not give.
func (t *Tree) proveCompact(proof []byte, draws []draw) []byte {
	known := make([]uint64, 0, Samples)
	for len(draws) > 0 {
		leaf, picks, unpicked := firstLeaf(draws, t.score)
		for ; unpicked != 0; unpicked &= unpicked - 1 {
			unit := leaf*compactLeafUnits + uint64(bits.TrailingZeros8(unpicked))
			proof = append(proof, t.output(unit)...)
		}
		known = append(known, leaf)
		draws = draws[picks:]
	}
	for height, width := 0, compactLeaves(t.score); width > 1; height, width = height+1, parents(width) {
		above := known[:0]
		for i := 0; i < len(known); i++ {
			sibling := known[i] ^ 1
			if i+1 < len(known) && known[i+1] == sibling {
				i++
			} else if sibling < width {
				proof = append(proof, t.node(height, sibling)...)
			}
			above = append(above, sibling/2)
		}
		known = above
	}
	return proof
}
