//go:build !linux && !darwin

package uptime

import "time"

// slept is 0 on Windows, where the monotonic clock runs through a suspension.
func slept() time.Duration { return 0 }
