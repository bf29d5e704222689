//go:build !linux

package uptime

import "time"

func slept() time.Duration { return 0 }
