package bucketsort

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortEqualsTheLibrarysSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, limit := range []uint64{1, 2, 100, 1 << 47, 1<<63 + 1, math.MaxUint64} {
		for n := range 200 {
			keys := []uint64{limit - 1, 0}[:min(n, 2)]
			for len(keys) < n {
				keys = append(keys, random.Uint64N(limit))
			}
			sorted := make([]uint64, n)
			Sort(sorted, keys, limit, slices.Repeat([]uint32{7}, 1+random.IntN(BucketsPerKey*n+1)))
			slices.Sort(keys)
			if !slices.Equal(sorted, keys) {
				t.Fatalf("%d keys below %d are not sorted", n, limit)
			}
		}
	}
}
