package puzzle

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func checkHashBlocks(t *testing.T, hash func([][55]byte, [][16]byte)) {
	t.Helper()
	random := rand.NewChaCha8([32]byte{})
	for n := range 3*Lanes + 2 {
		messages, sums := make([][55]byte, n), make([][16]byte, n+1)
		for i := range messages {
			_, _ = random.Read(messages[i][:]) // it never fails
		}
		hash(messages, sums)
		for i := range messages {
			if want := sha256.Sum256(messages[i][:]); sums[i] != [16]byte(want[:]) {
				t.Fatalf("sum %d of %d is wrong", i, n)
			}
		}
		if sums[n] != [16]byte{} {
			t.Fatalf("%d messages gave a sum too many", n)
		}
	}
}

func TestHashBlocksEqualsSHA256(t *testing.T) { checkHashBlocks(t, HashBlocks) }

func BenchmarkHashBlocks(b *testing.B) {
	messages, sums := make([][55]byte, Samples), make([][16]byte, Samples)
	for b.Loop() {
		HashBlocks(messages, sums)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*Samples), "ns/hash")
}
