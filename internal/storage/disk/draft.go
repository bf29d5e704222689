package disk

import (
	"bufio"
	"errors"
	"os"
	"strings"
)

const draftSuffix = ".draft"

// paceBytes is how much of a draft may be unsynced. Flushing gigabytes at once
// would hold up the log's syncs on the same disk.
const paceBytes = 8 << 20

// WriteFile replaces a file atomically and durably: after a crash it has the
// old content or the new, and the new once WriteFile has returned. Calls for
// one name must not overlap.
func WriteFile(dir FS, name string, data []byte) error {
	draft, err := NewDraft(dir, name)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	return draft.Commit(name)
}

// Draft streams a file that takes its name only once it is whole and durable.
// After a failed Write, every later call fails.
type Draft struct {
	dir    FS
	temp   string
	file   File
	out    *bufio.Writer
	closed bool
	// held is the folder, if the draft keeps it open until Discard.
	held *os.Root
}

// NewDraft starts a file, under a label that no other open draft of the folder
// has. The caller should defer Discard.
func NewDraft(dir FS, label string) (*Draft, error) {
	file, err := dir.Create(label + draftSuffix)
	if err != nil {
		return nil, err
	}
	return draftIn(dir, label+draftSuffix, file), nil
}

func draftIn(dir FS, name string, file File) *Draft {
	return &Draft{dir: dir, temp: name, file: file, out: bufio.NewWriter(&pacedWriter{file: file})}
}

// Write appends to the draft.
func (d *Draft) Write(p []byte) (int, error) { return d.out.Write(p) }

// ReadAt reads back what has been written.
func (d *Draft) ReadAt(p []byte, offset int64) (int, error) {
	if err := d.out.Flush(); err != nil {
		return 0, err
	}
	return d.file.ReadAt(p, offset)
}

// Sync makes the content durable, which is the slow part of Commit.
func (d *Draft) Sync() error {
	if err := d.out.Flush(); err != nil {
		return err
	}
	return d.file.Sync()
}

// Commit makes the content durable and then gives it a name, replacing any file
// that has it.
func (d *Draft) Commit(name string) error {
	if err := d.Sync(); err != nil {
		return err
	}
	if err := d.dir.Rename(d.temp, name); err != nil {
		return err
	}
	d.closed = true
	return errors.Join(d.file.Close(), d.dir.Sync())
}

// Discard drops the draft unless it was committed. What it fails to remove is
// left to RemoveDrafts.
func (d *Draft) Discard() {
	if !d.closed {
		d.closed = true
		_ = d.file.Close()
		_ = d.dir.Remove(d.temp)
	}
	if d.held != nil {
		_ = d.held.Close()
	}
}

// pacedWriter appends to a file and syncs it every paceBytes.
type pacedWriter struct {
	file         File
	size, synced int64
}

func (w *pacedWriter) Write(p []byte) (int, error) {
	n, err := w.file.WriteAt(p, w.size)
	if w.size += int64(n); err == nil && w.size-w.synced >= paceBytes {
		w.synced, err = w.size, w.file.Sync()
	}
	return n, err
}

// RemoveDrafts deletes the drafts that a crash left in a folder, and returns
// the sorted names of the other files, which it makes durable: a process may
// have been killed between naming a file and syncing the folder.
func RemoveDrafts(dir FS) ([]string, error) {
	names, err := dir.List()
	if err != nil {
		return nil, err
	}
	kept := names[:0]
	for _, name := range names {
		if !strings.HasSuffix(name, draftSuffix) {
			kept = append(kept, name)
		} else if err := dir.Remove(name); err != nil {
			return nil, err
		}
	}
	return kept, dir.Sync()
}
