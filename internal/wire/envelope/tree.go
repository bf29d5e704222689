package envelope

import (
	"crypto/sha256"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Tree is a Merkle tree's levels, from the leaves up. A level of odd width is padded with a node of zeros.
type Tree [][]Hash

// NewTree returns the tree over at least one answer. Each item must name one of the questions.
func NewTree(questions []*pb.Question, items []*pb.ForwardResponse_Item) Tree {
	level := make([]Hash, len(items), len(items)+1)
	for i, item := range items {
		level[i] = Leaf(questions[item.GetQuestion()], item.GetAnswer())
	}
	var tree Tree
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

func (t Tree) root() Hash { return t[len(t)-1][0] }

// Path returns the siblings of a leaf and of its ancestors, end to end.
func (t Tree) Path(position int) []byte {
	path := make([]byte, 0, (len(t)-1)*len(Hash{}))
	for _, level := range t[:len(t)-1] {
		path = append(path, level[position^1][:]...)
		position /= 2
	}
	return path
}

// climb returns the root to which a path leads.
func climb(node Hash, position uint32, path []byte) Hash {
	for sibling := range slices.Chunk(path, len(Hash{})) {
		if position%2 == 0 {
			node = parent(node, Hash(sibling))
		} else {
			node = parent(Hash(sibling), node)
		}
		position /= 2
	}
	return node
}

// parent hashes an input that starts with 1. That of a leaf starts with 0.
func parent(left, right Hash) Hash {
	input := [1 + 2*len(Hash{})]byte{1}
	copy(input[1:], left[:])
	copy(input[1+len(left):], right[:])
	return sha256.Sum256(input[:])
}
