package puzzle

import (
	"runtime"
	"testing"
)

func TestALargeArgonUnitLeavesNoMemoryBehind(t *testing.T) {
	const kib = 4 * largeArgonKiB
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	argon{memoryKiB: kib}.Unit(Job{}, 0)
	runtime.ReadMemStats(&after)
	if after.HeapAlloc > before.HeapAlloc+kib<<10/2 {
		t.Errorf("the heap grew from %d bytes to %d", before.HeapAlloc, after.HeapAlloc)
	}
}
