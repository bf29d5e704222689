package feed

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// rows are in order of key. An error ends them.
type rows = iter.Seq2[archive.Row, error]

// files is the feed's Folder. Its files are numbered as they are made.
type files struct {
	folder *archive.Archive
	made   atomic.Uint64
}

func openFiles(data disk.FS) (*files, error) {
	dir, err := data.Sub(Folder)
	if err != nil {
		return nil, err
	}
	folder, err := archive.Open(dir)
	if err != nil {
		return nil, err
	}
	left, err := folder.Files()
	for _, f := range left {
		err = errors.Join(err, folder.Remove(f))
	}
	return &files{folder: folder}, err
}

// file has a sorted run of lines, or a large epoch's items by index, each after its hash.
type file struct {
	folder *archive.Archive
	name   archive.File
	count  uint64
}

func (s *files) write(all rows) (*file, error) {
	f := &file{folder: s.folder, name: archive.File{Epoch: s.made.Add(1), Part: archive.Index}}
	return f, s.folder.WriteTable(f.name, func(yield func(archive.Row, error) bool) {
		for row, err := range all {
			if f.count++; !yield(row, err) {
				return
			}
		}
	})
}

func (f *file) len() uint64 { return f.count }

// remove leaves a file that it cannot delete to the next start.
func (f *file) remove() { _ = f.folder.Remove(f.name) }

// scan hides the cause of a failure, since damage to a cache must not halt the keeper.
func (f *file) scan(from []byte) rows {
	return func(yield func(archive.Row, error) bool) {
		for row, err := range f.folder.Scan(f.name.Epoch, from) {
			if err != nil {
				err = fmt.Errorf("read the feed's cache: %s", err.Error())
			}
			if !yield(row, err) {
				return
			}
		}
	}
}

func (f *file) copyTo(page *Page, from, to uint64) error {
	var encoded []byte
	for row, err := range f.scan(archive.PositionKey(from)) {
		if from++; from > to {
			break
		}
		if err != nil {
			return err
		}
		page.Hashes, encoded = append(page.Hashes, row.Value[:sha256.Size]...), append(encoded, row.Value[sha256.Size:]...)
	}
	page.encoded = append(page.encoded, encoded)
	return nil
}
