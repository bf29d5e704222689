package checks

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

func TestEveryClaimIsReallyChecked(t *testing.T) {
	f, err := NewField(t.Context(), &pb.Params{Puzzle: puzzle.KindChain, Cost: 1}, 8, 4096)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := f.CheckAll(t.Context()); err != nil {
		t.Fatalf("honest claims: %v", err)
	}
	f.claims[7].opened = vote.Outputs{}
	if _, err := f.CheckAll(t.Context()); err == nil {
		t.Error("a claim with no work behind it passed")
	}
}
