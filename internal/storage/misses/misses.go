// Package misses keeps, in a host's or a keeper's folder, the units on which one of its engines was outvoted, and the engines' trials.
package misses

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// Name is that of the file. Each line has a module's hash, a job and a unit's number.
	Name       = "outvoted"
	lineFormat = "%x %x %d\n"
	// mostLines bounds the file. The oldest go first.
	mostLines = 64
)

// File is a trust.Store. It is safe for concurrent use.
type File struct {
	Dir disk.FS
	mu  sync.Mutex
}

// Load returns a module's units. It passes over a damaged line, which costs at most the finding of that bug again.
func (f *File) Load(module [32]byte) (units []puzzle.Unit, _ error) {
	lines, err := f.lines(Name)
	for _, line := range lines {
		var hash, job []byte
		var index uint64
		_, damage := fmt.Sscanf(line, lineFormat, &hash, &job, &index)
		if damage == nil && slices.Equal(hash, module[:]) && len(job) == len(puzzle.Job{}) {
			units = append(units, puzzle.Unit{Job: puzzle.Job(job), Index: index})
		}
	}
	return units, err
}

// Add returns once a unit would survive a power cut.
func (f *File) Add(module [32]byte, unit puzzle.Unit) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	lines, err := f.lines(Name)
	if err != nil {
		return err
	}
	// The newest comes first, so that it does not join a last line that is cut short.
	kept := strings.Join(lines[:min(len(lines), mostLines-1)], "")
	return disk.WriteFile(f.Dir, Name, []byte(fmt.Sprintf(lineFormat, module, unit.Job, unit.Index)+kept))
}

func (f *File) lines(name string) ([]string, error) {
	text, err := disk.ReadFile(f.Dir, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.Collect(strings.Lines(string(text))), err
}
