package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// BenchmarkNotesCheckedBefore is the cost of notes that a second keeper logs.
func BenchmarkNotesCheckedBefore(b *testing.B) {
	n := ledgertest.New(b, ledgertest.Config{Weights: []uint64{1}})
	verifier, notes := ledger.NewVerifier(n.Network), make([]*pb.Claim, 20_000)
	for i := range notes {
		notes[i] = n.Hosts[0].Signer.Claim(&pb.Claim{Epoch: 1, Score: uint64(i), Root: make([]byte, 32)})
	}
	verifier.VerifyNotes(notes)
	b.ReportAllocs()
	for b.Loop() {
		verifier.VerifyNotes(notes)
	}
}
