package headroom

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A collection begins this long before a burst, or halfway to it if that is later.
const collectAhead = 5 * time.Second

// Bursts collects garbage shortly before each burst of work that a process can foresee. The burst then needs no
// collection of its own, and uses memory that has been touched before: on a virtual machine,
// a first touch can cost more than the work. Its zero value is ready.
type Bursts struct{ latest atomic.Int64 }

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
	time.AfterFunc(max(left-collectAhead, left/2), func() {
		if b.latest.Load() == atMs {
			runtime.GC()
		}
	})
}
