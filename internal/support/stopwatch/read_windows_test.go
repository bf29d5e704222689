package stopwatch

import (
	"testing"
	"time"
)

func TestOnWindowsTimePassesBetweenTheClocksTicks(t *testing.T) {
	for range 100_000 {
		tick, watch := time.Now(), Start()
		first := watch.Elapsed()
		if watch.Elapsed() > first && time.Since(tick) == 0 {
			return
		}
	}
	t.Error("the watch moved only with the clock")
}
