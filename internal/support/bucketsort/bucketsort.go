// Package bucketsort sorts keys that a hash has spread evenly, in linear time.
// A general sort spends most of its time on branches that such keys make
// impossible to predict. journal/lanes.md has the measurements.
package bucketsort

import (
	"math"
	"math/bits"
)

// BucketsPerKey is how many buckets make [Sort] fastest.
const BucketsPerKey = 2

// Sort writes keys to sorted in rising order. They must be below limit, and
// fewer than 2^32. buckets is scratch space, and must not be empty.
//
// The time is quadratic in the number of keys that share a bucket, so nobody
// may be able to choose many of the keys.
func Sort(sorted, keys []uint64, limit uint64, buckets []uint32) {
	stretch := math.MaxUint64 / limit
	bucketOf := func(key uint64) *uint32 {
		i, _ := bits.Mul64(key*stretch, uint64(len(buckets)))
		return &buckets[i]
	}
	clear(buckets)
	for _, key := range keys {
		*bucketOf(key)++
	}
	var start uint32
	for i, count := range buckets {
		buckets[i] = start
		start += count
	}
	for _, key := range keys {
		next := bucketOf(key)
		sorted[*next] = key
		*next++
	}
	insertionSort(sorted[:len(keys)])
}

// insertionSort moves a key by one place without a branch. Few need to move further.
func insertionSort(keys []uint64) {
	var largest uint64
	if len(keys) > 0 {
		largest = keys[0]
	}
	for i := 1; i < len(keys); i++ {
		smaller := min(largest, keys[i])
		largest = max(largest, keys[i])
		j := i - 1
		for ; j > 0 && keys[j-1] > smaller; j-- {
			keys[j] = keys[j-1]
		}
		keys[j], keys[i] = smaller, largest
	}
}
