// Package skew moves one process's wall clock without touching the machine's.
// The offset travels in a file, so it also survives a restart of the process.
package skew

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
)

const pollInterval = 20 * time.Millisecond

// File sets the offset of the clocks that follow Path.
type File struct {
	Path string

	mu     sync.Mutex
	offset time.Duration
}

// Move adds to the offset.
func (f *File) Move(by time.Duration) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.offset += by
	draft := f.Path + ".draft"
	if err := os.WriteFile(draft, []byte(f.offset.String()), 0o600); err != nil {
		return err
	}
	return os.Rename(draft, f.Path)
}

// Clock returns the machine's clock moved by the offset in the file at path,
// which it follows until ctx ends. With an empty path it returns time.Now.
func Clock(ctx context.Context, path string) func() time.Time {
	if path == "" {
		return time.Now
	}
	var offset atomic.Int64
	read := func() {
		// The file is missing until the first move.
		text, _ := os.ReadFile(path)
		if d, err := time.ParseDuration(string(text)); err == nil {
			offset.Store(int64(d))
		}
	}
	read()
	go func() {
		for wake.Sleep(ctx, pollInterval, nil) {
			read()
		}
	}()
	return func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
}
