// Package headroom sets how much garbage may gather between two collections.
//
// Go collects each time the heap has doubled, which is wrong at both ends. A
// process that idles on a few megabytes, and then takes the burst at a seal,
// collects dozens of times within a second. One that holds a large epoch takes
// twice the memory that it needs. Go has no setting for either, so the
// percentage is set afresh after each collection. journal/layout.md compares
// this with a plain memory limit.
package headroom

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

const (
	// smallestHeap is Go's own least heap, which it also scales by the percentage.
	smallestHeap = 4 << 20
	// Garbage may match what is live up to doubledHeap, and be leastPercent of it beyond.
	doubledHeap  = 128 << 20
	leastPercent = 30
	// From hugeHeap on it may match what is live again: a collection then takes seconds, and they would follow each other.
	hugeHeap = 1 << 30
)

var (
	once sync.Once
	// reserved is what Reserve was given, or 0.
	reserved atomic.Int64
	// burstHeap is the size below which the heap is not collected, while a burst is expected or under way.
	burstHeap atomic.Int64
)

// Reserve lets the process make about this many more bytes of garbage between
// collections. Only the first call has any effect, and none if GOGC is set.
func Reserve(bytes int) {
	if os.Getenv("GOGC") == "" {
		once.Do(func() {
			reserved.Store(int64(bytes))
			AfterCollections(context.Background(), setPercent)
		})
	}
}

func setPercent(live int64) {
	if reserve := reserved.Load(); reserve > 0 {
		forBurst := burstHeap.Load() - live - min(live, doubledHeap)
		debug.SetGCPercent(percent(uint64(live), uint64(max(reserve, forBurst))))
	}
}

// liveBytes returns the bytes of heap and stacks that the last collection found in use.
func liveBytes() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}

// AfterCollections calls note now and after each collection, until ctx ends, with the bytes of heap and stacks in use.
func AfterCollections(ctx context.Context, note func(live int64)) {
	// Cleanups run outside any bubble of testing/synctest, so they must not touch the context's channel.
	ended := new(atomic.Bool)
	ended.Store(ctx.Err() != nil)
	context.AfterFunc(ctx, func() { ended.Store(true) })
	afterCollections(ended, note)
}

func afterCollections(ended *atomic.Bool, note func(live int64)) {
	if ended.Load() {
		return
	}
	note(liveBytes())
	// An object with a pointer is never packed together with others that live on.
	runtime.AddCleanup(new(*byte), func(ended *atomic.Bool) { afterCollections(ended, note) }, ended)
}

// percent returns the garbage allowed, as a percentage of what is live.
func percent(live, reserve uint64) int {
	live = max(live, smallestHeap)
	matched := min(live, doubledHeap)
	if live >= hugeHeap {
		matched = live
	}
	return int(max(100*(reserve+matched)/live, leastPercent))
}
