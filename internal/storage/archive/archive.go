// Package archive keeps settled epochs as immutable files, which are plain or packed.
//
// An epoch has up to four parts, each a file holding a sorted, checksummed table.
// The index and the proofs have the caller's keys. The record and the openings are
// streams, keyed by position. The proofs are written apart from the rest, and
// later. They and the openings can be pruned; the other two are kept for good. An
// Archive holds no file open, and only a few large files' directories in memory, so its
// cost does not grow with its age. No goroutine outlasts a call, and it is safe for concurrent use.
//
// A missing file is an error that matches fs.ErrNotExist, a damaged one is a
// *disk.CorruptError, and one of another format is a *disk.VersionError.
package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// Part is one of an epoch's files.
type Part string

// The parts of an epoch.
const (
	Index    Part = "index"
	Record   Part = "record"
	Openings Part = "openings"
	Proofs   Part = "proofs"
)

// parts is in the order of copying: the index comes last and completes an epoch.
// A Writer writes all but the proofs, in the same order.
var (
	parts       = []Part{Proofs, Openings, Record, Index}
	writerParts = parts[1:]
)

// Prunable reports whether the part is kept only for a while.
func (p Part) Prunable() bool { return p == Openings || p == Proofs }

// File names one part of one epoch.
type File struct {
	Epoch uint64
	Part  Part
}

// Name is the file's name in the folder.
func (f File) Name() string { return fmt.Sprintf("%010d.%s", f.Epoch, f.Part) }

// ParseName is the inverse of File.Name.
func ParseName(name string) (File, bool) {
	number, part, _ := strings.Cut(name, ".")
	epoch, err := strconv.ParseUint(number, 10, 64)
	f := File{epoch, Part(part)}
	return f, err == nil && slices.Contains(parts, f.Part) && f.Name() == name
}

// Archive is a folder of settled epochs.
type Archive struct {
	dir    disk.FS
	drafts atomic.Uint64
	// writer keeps its drafts apart from those of other processes.
	writer      string
	directories directories
	// naming is held while a file's name is visible but not yet durable.
	naming sync.RWMutex
}

// Open takes over a folder and removes the drafts that a crash left in it.
func Open(dir disk.FS) (*Archive, error) {
	if _, err := disk.RemoveDrafts(dir); err != nil {
		return nil, fmt.Errorf("open the archive: %w", err)
	}
	return View(dir), nil
}

// View is Open for a folder that another process may be using, and must only be read.
func View(dir disk.FS) *Archive { return &Archive{dir: dir, directories: newDirectories()} }

// Share is View for a folder into which other processes may be copying the same files. It may copy too.
func Share(dir disk.FS) *Archive {
	a := View(dir)
	a.writer = rand.Text()
	return a
}

// FilesOf returns an epoch's files in the order of copying.
func FilesOf(epoch uint64) (files []File) {
	for _, part := range parts {
		files = append(files, File{epoch, part})
	}
	return files
}

// KeptFilesOf returns those of an epoch's files that are kept for good, in the order of copying.
func KeptFilesOf(epoch uint64) []File { return []File{{epoch, Record}, {epoch, Index}} }

// Has reports whether an epoch's index and record are durably stored.
func (a *Archive) Has(epoch uint64) (bool, error) {
	if has, err := a.Exists(File{epoch, Index}); !has {
		return false, err
	}
	return a.Exists(File{epoch, Record})
}

// Exists reports whether a file is durably stored.
func (a *Archive) Exists(f File) (bool, error) {
	a.naming.RLock()
	defer a.naming.RUnlock()
	file, err := a.dir.Open(f.Name())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, file.Close()
}

// Files lists what is stored, oldest epoch first.
func (a *Archive) Files() ([]File, error) { return List(a.dir) }

// List is Files for a folder that another process may be using.
func List(dir disk.FS) ([]File, error) {
	names, err := dir.List()
	var files []File
	for _, name := range names {
		if f, ok := ParseName(name); ok {
			files = append(files, f)
		}
	}
	return files, err
}

// Prune removes the openings and proofs of every epoch before the given one. A
// crash may bring some back, for the next call to remove.
func (a *Archive) Prune(before uint64) error {
	files, err := a.Files()
	if err != nil {
		return err
	}
	for _, f := range files {
		if !f.Part.Prunable() || f.Epoch >= before {
			continue
		}
		if err := a.Remove(f); err != nil {
			return err
		}
	}
	return nil
}

// Get looks up one key in an epoch's index.
func (a *Archive) Get(epoch uint64, key []byte) (value []byte, found bool, err error) {
	table, err := a.Table(File{epoch, Index})
	if err != nil {
		return nil, false, err
	}
	defer table.Close()
	return table.Get(key)
}

// Scan yields an epoch's index in order, from the first key at or after from.
func (a *Archive) Scan(epoch uint64, from []byte) iter.Seq2[Row, error] {
	return a.scan(File{epoch, Index}, from)
}

// Stream yields the items of an epoch's Record or Openings, from a position.
func (a *Archive) Stream(epoch uint64, part Part, from uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for row, err := range a.scan(File{epoch, part}, PositionKey(from)) {
			if !yield(row.Value, err) {
				return
			}
		}
	}
}

func (a *Archive) scan(f File, from []byte) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		table, err := a.Table(f)
		if err != nil {
			yield(Row{}, err)
			return
		}
		defer table.Close()
		table.Scan(from)(yield)
	}
}

// Table opens one file for many reads. The caller must close it.
func (a *Archive) Table(f File) (*Table, error) { return a.open(f, a.directories) }

func (a *Archive) open(f File, known directories) (*Table, error) {
	file, err := a.dir.Open(f.Name())
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	table, err := readTable(file, size, f, a.dir.Path(f.Name()), known, 0)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	table.Closer = file
	return table, nil
}

// Check judges a file by what it holds.
type Check func(*Table) error

// Verify reads and checks every byte of a file.
func (a *Archive) Verify(f File) error { return a.Check(f, (*Table).Verify) }

// Check reads a file afresh, and returns what a check makes of it.
func (a *Archive) Check(f File, check Check) error {
	table, err := a.open(f, directories{})
	if err != nil {
		return err
	}
	defer table.Close()
	return check(table)
}

// CheckUntil is Check, with reads that fail once ctx has ended.
func (a *Archive) CheckUntil(ctx context.Context, f File, check Check) error {
	return a.Check(f, func(table *Table) error {
		table.in = untilDone{ctx, table.in}
		return check(table)
	})
}

// Path names a file for an error message.
func (a *Archive) Path(f File) string { return a.dir.Path(f.Name()) }

// Remove deletes a file, if it is there. A crash may bring it back.
func (a *Archive) Remove(f File) error {
	if err := a.dir.Remove(f.Name()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (a *Archive) newDraft(f File) (*disk.Draft, error) {
	return disk.NewDraft(a.dir, fmt.Sprint(f.Name(), ".", a.writer, a.drafts.Add(1)))
}

func (a *Archive) commit(draft *disk.Draft, f File) error {
	if err := draft.Sync(); err != nil {
		return err
	}
	return a.name(draft, f)
}

// name makes a synced draft one of the archive's files.
func (a *Archive) name(draft *disk.Draft, f File) error {
	a.naming.Lock()
	defer a.naming.Unlock()
	return draft.Commit(f.Name())
}
