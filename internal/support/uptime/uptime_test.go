package uptime

import (
	"testing"
	"time"
)

func TestASuspensionCountsAndAChangeOfTheDateDoesNot(t *testing.T) {
	var awake, dated, want time.Duration
	asleep := time.Hour // from before the start
	c := newClock(func() time.Duration { return asleep }, func() (time.Duration, time.Duration) { return awake, dated })
	for _, step := range []struct{ runs, sleeps, set time.Duration }{
		{runs: time.Second}, {sleeps: time.Minute}, {set: 24 * time.Hour}, {runs: time.Second, sleeps: 5 * time.Millisecond}, {set: -48 * time.Hour},
	} {
		awake, asleep, dated = awake+step.runs, asleep+step.sleeps, dated+step.runs+step.sleeps+step.set
		want += step.runs + step.sleeps
		if got := c.Elapsed(); got != want {
			t.Errorf("after %+v the clock gives %v, not %v", step, got, want)
		}
	}
}

func TestTheMachinesClockNeverGoesBack(t *testing.T) {
	c := Start()
	var last time.Duration
	for range 1000 {
		now := c.Elapsed()
		if now < last {
			t.Fatalf("it went from %v to %v", last, now)
		}
		last = now
	}
}
