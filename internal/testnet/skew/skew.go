// Package skew moves one process's wall clock without touching the machine's.
// The offset travels in a file, so it also survives a restart of the process.
package skew

import (
	"context"
	"os"
	"sync/atomic"
	"time"
)

const pollInterval = 20 * time.Millisecond

// Set moves the clocks that follow path to offset from the machine's.
func Set(path string, offset time.Duration) error {
	return os.WriteFile(path, []byte(offset.String()), 0o600)
}

// Clock returns the machine's clock moved by the offset in the file at path,
// which it follows until ctx ends. With an empty path it returns time.Now.
func Clock(ctx context.Context, path string) func() time.Time {
	if path == "" {
		return time.Now
	}
	var offset atomic.Int64
	read := func() {
		// A file that is missing or half written leaves the offset as it was.
		text, _ := os.ReadFile(path)
		if d, err := time.ParseDuration(string(text)); err == nil {
			offset.Store(int64(d))
		}
	}
	read()
	go func() {
		ticks := time.Tick(pollInterval)
		for {
			select {
			case <-ticks:
				read()
			case <-ctx.Done():
				return
			}
		}
	}()
	return func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
}
