package wake

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLoopsThatStartApartWakeTogether(t *testing.T) {
	const period = 50 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		Tick(t.Context(), 2*period, nil)
		start := time.Now()
		for ticks := time.Duration(1); ticks <= 3; ticks++ {
			time.Sleep(ticks * time.Millisecond)
			Tick(t.Context(), period, nil)
			if passed := time.Since(start); passed != ticks*period {
				t.Errorf("tick %d came after %v", ticks, passed)
			}
		}
	})
}
