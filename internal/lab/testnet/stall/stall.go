// Package stall stops one part of a process, such as its disk, while the rest
// runs on. A part stands still for as long as a file of its name exists in the
// process's stall folder, so a stall also outlasts a restart.
package stall

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const pollInterval = 20 * time.Millisecond

// Part is something that can stand still.
type Part string

// The parts.
const (
	// Disk is every read and write of the data folder.
	Disk Part = "disk"
	// Loop is a keeper's applying of entries, or a host's following of the record.
	Loop Part = "loop"
)

// Switch stalls the process whose stall folder is Dir.
type Switch struct {
	Dir string

	mu     sync.Mutex
	stalls map[Part]int
}

// Stall stops a part until a matching Release.
func (s *Switch) Stall(part Part) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stalls == nil {
		s.stalls = map[Part]int{}
	}
	s.stalls[part]++
	if err := os.MkdirAll(s.Dir, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(s.Dir, string(part)), nil, 0o600)
}

// Release undoes one Stall.
func (s *Switch) Release(part Part) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stalls[part]--
	if s.stalls[part] > 0 {
		return nil
	}
	return os.Remove(filepath.Join(s.Dir, string(part)))
}

// Waiter returns a function that blocks while a part is stalled. Once ctx has
// ended it blocks no more, so that the process can stop.
func Waiter(ctx context.Context, dir string, part Part) (wait func()) {
	return func() {
		for ctx.Err() == nil && Stalled(dir, part) {
			time.Sleep(pollInterval)
		}
	}
}

// Stalled reports whether a stall folder has a part's file.
func Stalled(dir string, part Part) bool {
	_, err := os.Stat(filepath.Join(dir, string(part)))
	return err == nil
}
