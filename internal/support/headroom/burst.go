package headroom

import (
	"os"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// Memory is prepared this long before a burst, or halfway to it if that is later. That keeps its two collections clear of hosts' last raises.
	prepareAhead = 12 * time.Second
	// burstLength is how long after that the heap keeps its larger size. That covers a second round of votes too.
	burstLength = prepareAhead + time.Minute
	// roomPercent is how far the heap may grow for a burst, relative to what is prepared. Go may collect once 70% of
	// the room is used. If it did during Prepare, the last collection would find a small heap, and give the pages back.
	roomPercent = 160
	// spanBytes is the unit in which Go's heap hands out memory for small objects.
	spanBytes = 8 << 10
	// hugePageBytes is the size of a huge page where small ones have 4 KiB.
	hugePageBytes = 2 << 20
)

// Bursts prepares memory shortly before each burst of work that a process can foresee. The burst then
// needs no collection, and no page that the kernel must first find: on a virtual machine, that can cost more than the work.
// journal/frames.md has the figures.
type Bursts struct {
	// Bytes returns how much the next burst will allocate. The heap may grow by that and more, whatever Reserve allows.
	Bytes  func() int
	latest atomic.Int64
}

// Expect says that a burst is due at a time, by a clock in milliseconds that now reads nowMs. It may be said any number of times.
func (b *Bursts) Expect(atMs, nowMs int64) {
	if atMs <= nowMs || b.latest.Load() == atMs {
		return
	}
	before := b.latest.Swap(atMs)
	if before == atMs {
		return
	}
	left := time.Duration(atMs-nowMs) * time.Millisecond
	time.AfterFunc(max(left-prepareAhead, left/2), func() {
		if b.latest.Load() == atMs {
			Prepare(b.Bytes(), time.Now().Add(min(prepareAhead, left/2)/2))
		}
	})
}

// garbage makes Prepare's spans escape to the heap.
var garbage atomic.Pointer[[spanBytes]byte]

// Prepare leaves the heap with no garbage, and with up to the given bytes of free pages that have been written to.
// It then makes them huge pages, in which reads of places far apart cost less (journal/ledger-speed.md).
// It stops at a deadline, so that its last collection ends before the burst.
func Prepare(bytes int, deadline time.Time) {
	runtime.GC()
	live := liveBytes()
	size := live + int64(bytes)*roomPercent/100
	burstHeap.Store(size)
	setPercent(live)
	time.AfterFunc(burstLength, func() { burstHeap.CompareAndSwap(size, 0) })
	var regions []uintptr
	for ; bytes > 0 && time.Now().Before(deadline); bytes -= spanBytes {
		span := new([spanBytes]byte)
		for page := 0; page < spanBytes; page += os.Getpagesize() {
			span[page] = 1
		}
		garbage.Store(span)
		regions = append(regions, reflect.ValueOf(span).Pointer()&^(hugePageBytes-1))
	}
	runtime.GC()
	// This comes last, since it can take longer than the writing, and gains less.
	for _, start := range slices.Compact(regions) {
		if time.Now().Before(deadline) {
			useHugePage(start)
		}
	}
}
