//go:build linux || darwin

package uptime

import (
	"time"

	"golang.org/x/sys/unix"
)

// slept errs low, since it reads the clock that runs through a suspension first.
func slept() time.Duration {
	var booted, awake unix.Timespec
	if unix.ClockGettime(sinceBoot, &booted) != nil || unix.ClockGettime(whileAwake, &awake) != nil {
		return 0
	}
	return time.Duration(max(booted.Nano()-awake.Nano(), 0))
}
