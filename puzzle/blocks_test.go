package puzzle

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func TestHashBlocksEqualsSHA256(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for n := range 3*Lanes + 2 {
		messages, sums := make([][55]byte, n), make([][16]byte, n+1)
		for i := range messages {
			_, _ = random.Read(messages[i][:]) // it never fails
		}
		HashBlocks(messages, sums)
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

func TestHashShortEqualsSHA256(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, n := range []int{0, 1, 2, 3, 256, 257, 3000} {
		messages, sums, want := make([]Short, n), make([][16]byte, n), make([][32]byte, n)
		for i := range messages {
			m := &messages[i]
			m.Len = uint8(random.Uint64() % (MostShort + 1))
			_, _ = random.Read(m.Bytes[:m.Len+4]) // it never fails
			want[i] = sha256.Sum256(m.Bytes[:m.Len])
		}
		HashShort(messages, sums)
		for i := range messages {
			if sums[i] != [16]byte(want[i][:]) {
				t.Fatalf("sum %d of %d, of %d bytes, is wrong", i, n, messages[i].Len)
			}
		}
	}
}

func TestPartlyFilledLanesDoNotAllocate(t *testing.T) {
	const n = Lanes + Lanes/2
	p, units, messages, sums := newPuzzle(t, KindChain, 1), make([]Unit, n), make([]message, n), make([]Output, n)
	allocations := testing.AllocsPerRun(10, func() {
		HashBlocks(messages, sums)
		_ = Compute(t.Context(), p, units, sums) // only an ended context is an error
	})
	if allocations > 0 {
		t.Fatalf("%v allocations", allocations)
	}
}

func BenchmarkHashBlocks(b *testing.B) {
	messages, sums := make([][55]byte, Samples), make([][16]byte, Samples)
	for b.Loop() {
		HashBlocks(messages, sums)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*Samples), "ns/hash")
}
