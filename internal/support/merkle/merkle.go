// Package merkle lets one signature cover many leaves, each with a short path to the root.
package merkle

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// maxDepth is that of a tree with more leaves than any here has.
const maxDepth = 16

// Hash is a node of a tree. A leaf must be the hash of an input that does not start with the byte 1.
type Hash = [sha256.Size]byte

// Tree is a tree's levels, from the leaves up. A level of odd width is padded with a node of zeros.
type Tree [][]Hash

// New returns the tree over at least one leaf. It keeps the slice.
func New(leaves []Hash) Tree {
	var tree Tree
	level := leaves
	for len(level) > 1 {
		if len(level)%2 == 1 {
			level = append(level, Hash{})
		}
		tree = append(tree, level)
		above := make([]Hash, len(level)/2, len(level)/2+1)
		for i := range above {
			above[i] = parent(level[2*i], level[2*i+1])
		}
		level = above
	}
	return append(tree, level)
}

// Root returns the top node.
func (t Tree) Root() Hash { return t[len(t)-1][0] }

// Path returns the siblings of a leaf and of its ancestors, end to end.
func (t Tree) Path(position int) []byte {
	path := make([]byte, 0, (len(t)-1)*sha256.Size)
	for _, level := range t[:len(t)-1] {
		path = append(path, level[position^1][:]...)
		position /= 2
	}
	return path
}

// Climb returns the root to which a path leads from a leaf.
func Climb(node Hash, position uint32, path []byte) (Hash, error) {
	if len(path)%sha256.Size != 0 || len(path) > maxDepth*sha256.Size {
		return Hash{}, fmt.Errorf("its path has %d bytes", len(path))
	}
	for sibling := range slices.Chunk(path, sha256.Size) {
		if position%2 == 0 {
			node = parent(node, Hash(sibling))
		} else {
			node = parent(Hash(sibling), node)
		}
		position /= 2
	}
	return node, nil
}

func parent(left, right Hash) Hash {
	input := [1 + 2*sha256.Size]byte{1}
	copy(input[1:], left[:])
	copy(input[1+len(left):], right[:])
	return sha256.Sum256(input[:])
}
