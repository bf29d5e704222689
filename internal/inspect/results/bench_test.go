package results

import (
	"io"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func BenchmarkCSVRow(b *testing.B) {
	host := &pb.HostRecord{Key: make([]byte, 32), Name: "host-123456", Claim: &pb.ClaimRecord{Verdict: &pb.Fact{Outcome: pb.Outcome_OUTCOME_PASSED}}}
	err := WriteCSV(io.Discard, func(yield func(*pb.HostRecord, error) bool) {
		for b.Loop() {
			yield(host, nil)
		}
	})
	if err != nil {
		b.Fatal(err)
	}
}
