//go:build !windows

package stopwatch

import "time"

type reading = time.Time

func now() reading { return time.Now() }

// Elapsed returns the time since the start.
func (w Watch) Elapsed() time.Duration { return time.Since(w.start) }
