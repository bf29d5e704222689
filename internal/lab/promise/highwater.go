package promise

import (
	"cmp"
	"math"
	"slices"
)

type sighting struct {
	at    int64
	value uint64
}

// highWater collects what clients saw of a value that may only rise.
type highWater []sighting

func (h *highWater) add(at int64, value uint64) { *h = append(*h, sighting{at, value}) }

// before returns a function that gives the most that was seen before a time.
func (h *highWater) before() func(int64) uint64 {
	seen := append(highWater{{at: math.MinInt64}}, *h...)
	slices.SortFunc(seen, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(seen); i++ {
		seen[i].value = max(seen[i].value, seen[i-1].value)
	}
	return func(at int64) uint64 {
		later, _ := slices.BinarySearchFunc(seen, at, func(s sighting, at int64) int { return cmp.Compare(s.at, at) })
		return seen[later-1].value
	}
}
