package headroom

import (
	"runtime"
	"runtime/metrics"
	"testing"
)

func TestGarbageHasAFloorAndOnlySmallAndHugeHeapsDouble(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		live, reserve uint64
		want          int
	}{
		{0, 0, 100}, {0, 128 * mib, 3300}, {64 * mib, 0, 100}, {64 * mib, 128 * mib, 300},
		{512 * mib, 128 * mib, 50}, {1023 * mib, 128 * mib, leastPercent}, {1024 * mib, 0, 100}, {4096 * mib, 128 * mib, 103},
	} {
		if got := percent(c.live, c.reserve); got != c.want {
			t.Errorf("%d MiB live and %d reserved: %d%%, not %d%%", c.live/mib, c.reserve/mib, got, c.want)
		}
	}
}

func TestPercentageFollowsTheHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	Reserve(128 << 20)
	collectUntil := func(reached func(percent uint64) bool) {
		t.Helper()
		sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for range 10_000 {
			runtime.GC()
			if metrics.Read(sample); reached(sample[0].Value.Uint64()) {
				return
			}
		}
		t.Fatalf("the percentage stays at %d", sample[0].Value.Uint64())
	}
	large := make([]byte, 512<<20)
	collectUntil(func(percent uint64) bool { return percent <= 50 })
	runtime.KeepAlive(large)
	collectUntil(func(percent uint64) bool { return percent > 1000 })
}
