package history

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// Load reads and merges every history file in dir.
func Load(dir string) (*History, error) {
	h, err := Skim(dir)
	if err != nil {
		return nil, err
	}
	for i, e := range h.Epochs {
		if h.Epochs[i], err = e.Whole(); err != nil {
			return nil, err
		}
	}
	return h, nil
}

// Skim is Load, but an epoch has its ballots, log and proofs only through [Epoch.Whole].
func Skim(dir string) (*History, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, fmt.Errorf("read the history: %w", err)
	}
	files := make([]File, len(entries))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, entry := range entries {
		if kind := filepath.Ext(entry.Name()); kind == suffix || kind == jsonSuffix {
			group.Go(func() error { return files[i].skim(filepath.Join(dir, entry.Name())) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	h, err := Merge(files)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return h, nil
}

// ReadLogs adds the keepers' logs in dir, which need not exist.
func (h *History) ReadLogs(dir string) error {
	names, err := fs.Glob(os.DirFS(dir), "keeper-*.log")
	if err != nil {
		return err
	}
	h.Logs = map[string][]byte{}
	for _, name := range names {
		if h.Logs[name], err = os.ReadFile(filepath.Join(dir, name)); err != nil {
			return fmt.Errorf("read a keeper's log: %w", err)
		}
	}
	return nil
}

// File is the events of one run of one process.
type File struct {
	Name   string
	Events []*Event
	bulk   leftOut
}

func (f *File) skim(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read the history: %w", err)
	}
	f.Name = filepath.Base(path)
	if filepath.Ext(path) == jsonSuffix {
		f.Events, err = decodeJSON(data)
	} else {
		err = eachEvent(data, func(e *Event, from, to int) {
			if isBulk(e) {
				f.bulk.add(e, path, from, to)
			} else {
				f.Events = append(f.Events, e)
			}
		})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Save writes the file into dir. Its first event must be a [Start].
func (f *File) Save(dir string) error {
	if len(f.Events) == 0 {
		return errors.New("nothing was recorded")
	}
	w, err := Create(dir, f.Events[0].GetStart())
	if err != nil {
		return err
	}
	w.Write(f.Events[1:]...)
	return w.Close()
}
