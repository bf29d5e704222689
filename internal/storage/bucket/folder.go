package bucket

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// Folder returns the bucket as a disk.FS that is written only through a disk.Draft. Until it
// is committed, a draft is a file with no name in the local folder scratch, or in the system's if that is "".
func (b *Bucket) Folder(scratch string) disk.FS { return &folder{Bucket: b, scratch: scratch} }

type folder struct {
	*Bucket
	scratch string
	// drafts holds a disk.File for each name that was created, and not yet renamed or removed.
	drafts sync.Map
}

func (f *folder) Open(name string) (disk.File, error) {
	first, size, err := f.Range(name, 0, ChunkBytes)
	if err != nil {
		return nil, err
	}
	r := NewReader(size, func(offset, length int64) ([]byte, error) {
		data, now, err := f.Range(name, offset, length)
		if err == nil && (now != size || int64(len(data)) != length) {
			return nil, fmt.Errorf("%w to read %s: it changed meanwhile", ErrFailed, f.Path(name))
		}
		return data, err
	})
	r.windows = []window{{0, first}}
	return r, nil
}

func (f *folder) Create(name string) (disk.File, error) {
	file, err := disk.Scratch(f.scratch)
	if err == nil {
		f.drafts.Store(name, file)
	}
	return file, err
}

func (f *folder) Rename(from, to string) error {
	draft, _ := f.drafts.Load(from)
	file, isDraft := draft.(disk.File)
	if !isDraft {
		return errors.ErrUnsupported
	}
	size, err := file.Size()
	if err != nil {
		return err
	}
	if err := f.Put(to, io.NewSectionReader(file, 0, size)); err != nil {
		return err
	}
	f.drafts.Delete(from)
	return nil
}

func (f *folder) Remove(name string) error {
	if _, wasDraft := f.drafts.LoadAndDelete(name); wasDraft {
		return nil
	}
	return f.Bucket.Remove(name)
}

func (f *folder) Edit(string) (disk.File, error) { return nil, errors.ErrUnsupported }

func (f *folder) Space() (disk.Space, error) { return disk.Space{}, errors.ErrUnsupported }

func (f *folder) Sync() error { return nil }

func (f *folder) Sub(name string) (disk.FS, error) { return f.Within(name).Folder(f.scratch), nil }
