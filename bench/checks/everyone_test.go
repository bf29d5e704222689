package checks

import (
	"testing"

	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

func TestEveryClaimIsReallyChecked(t *testing.T) {
	p, err := puzzle.New(puzzle.KindChain, 1)
	if err != nil {
		t.Fatal(err)
	}
	f := NewField(p, 8, 4096)
	if _, err := f.CheckAll(t.Context()); err != nil {
		t.Fatalf("honest claims: %v", err)
	}
	f.briefs[7] = protocol.NewBrief(7, protocol.Key{7}, 4096, make([]byte, puzzle.Samples*puzzle.OutputSize))
	if _, err := f.CheckAll(t.Context()); err == nil {
		t.Error("a claim with no work behind it passed")
	}
}
