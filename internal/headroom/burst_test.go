package headroom

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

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
		if !slices.Equal(times, []int64{55_000, 102_000}) {
			t.Errorf("memory was prepared at %v", times)
		}
	})
}
