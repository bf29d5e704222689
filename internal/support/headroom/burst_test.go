package headroom

import (
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheHeapMayGrowByABurstOnlyWhileItLasts(t *testing.T) {
	const burst = 1 << 30
	reserved.Store(1)
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer reserved.Store(0)
	goal := func() uint64 {
		setPercent(liveBytes())
		sample := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	synctest.Test(t, func(t *testing.T) {
		Prepare(burst, time.Now())
		during := goal()
		time.Sleep(burstLength + time.Second)
		if after := goal(); during < burst/2 || after > burst/4 {
			t.Errorf("the heap may have %d bytes during the burst, and %d after it", during, after)
		}
	})
}

func TestMemoryIsPreparedOnceBeforeEachBurstThatIsStillDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, prepared := time.Now(), make(chan int64, 10)
		now := func() int64 { return time.Since(start).Milliseconds() }
		b := Bursts{Bytes: func() int {
			prepared <- now()
			return 1 << 20
		}}
		b.Expect(30_000, now())
		for now() < 100_000 {
			b.Expect(60_000, now()) // the first was put off
			time.Sleep(time.Second)
		}
		b.Expect(104_000, now())
		time.Sleep(time.Minute)
		var times []int64
		for len(prepared) > 0 {
			times = append(times, <-prepared)
		}
		if !slices.Equal(times, []int64{48_000, 102_000}) {
			t.Errorf("memory was prepared at %v", times)
		}
	})
}
