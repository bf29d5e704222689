package envelope

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/beacon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// BenchmarkAttest gives a keeper's cost of signing one answer, by the size of its batch.
func BenchmarkAttest(b *testing.B) {
	for _, count := range []int{1, 16, 64, MaxBatch} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			questions, items := answered(b, count)
			for b.Loop() {
				Attest(signer, new(pb.Attestation), NewTree(questions, items))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/answer")
		})
	}
}

// BenchmarkSealing gives the cost of keeping an opening of 4 KiB secret, at the host and at the keeper.
func BenchmarkSealing(b *testing.B) {
	var identity beacon.Identity
	keeper, question := &pb.Keeper{Id: 1, Identity: identity.Public()}, &pb.Question{Request: make([]byte, 4*kib)}
	sealed, _ := Seal(signer.Network, question, keeper)
	b.Run("seal", func(b *testing.B) {
		for b.Loop() {
			_, _ = Seal(signer.Network, question, keeper)
		}
	})
	b.Run("unseal", func(b *testing.B) {
		unseal := Unsealer(signer.Network, identity)
		for b.Loop() {
			if _, err := unseal(sealed.GetRequest()); err != nil {
				b.Fatal(err)
			}
		}
	})
}
