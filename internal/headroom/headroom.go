// Package headroom spaces out garbage collections while the heap is small.
//
// Go collects each time the heap has doubled. A process that idles on a few
// megabytes, and then takes the burst at a seal, would collect dozens of times
// within a second. Go has no setting for a least heap, so a block that is never
// touched stands in for one: the collector counts it, and it takes no memory.
package headroom

import "sync"

var (
	once  sync.Once
	block []byte //nolint:unused // It only has to stay reachable.
)

// Reserve lets the process make about this many more bytes of garbage between
// collections. Only the first call has any effect.
func Reserve(bytes int) {
	once.Do(func() { block = make([]byte, bytes) })
}
