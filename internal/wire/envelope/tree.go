package envelope

import (
	"kestrelgrid.example/assay/internal/support/merkle"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// NewTree returns the tree over at least one answer. Each item must name one of the questions.
func NewTree(questions []*pb.Question, items []*pb.ForwardResponse_Item) merkle.Tree {
	leaves := make([]Hash, len(items), len(items)+1)
	for i, item := range items {
		leaves[i] = Leaf(questions[item.GetQuestion()], item.GetAnswer())
	}
	return merkle.New(leaves)
}
