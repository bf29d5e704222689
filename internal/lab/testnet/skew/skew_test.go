package skew

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestClockFollowsTheSumOfMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := File{Path: filepath.Join(t.TempDir(), "clock")}
		now := Clock(t.Context(), file.Path)
		var want time.Duration
		for _, by := range []time.Duration{0, -90 * time.Second, time.Minute, 30 * time.Second} {
			if err := file.Move(by); err != nil {
				t.Fatal(err)
			}
			want += by
			time.Sleep(2 * pollInterval)
			for _, clock := range []func() time.Time{now, Clock(t.Context(), file.Path)} {
				if got := time.Until(clock()); got != want {
					t.Errorf("the clock is off by %s, not %s", got, want)
				}
			}
		}
	})
}
