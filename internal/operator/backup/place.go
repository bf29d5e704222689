package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// place is where a backup lies: in a folder, or in a bucket. Names may have a slash.
type place interface {
	// path names a file, or with "" the place itself.
	path(name string) string
	// has fails with fs.ErrNotExist for a missing file.
	has(name string) error
	read(name string) ([]byte, error)
	// write replaces a file atomically and durably.
	write(name string, data []byte, mode fs.FileMode) error
	sub(name string) (disk.FS, error)
	// archiveToExtend returns the archive's folder, in which each file after the given epoch is whole.
	archiveToExtend(proven uint64) (disk.FS, error)
	// isUnused also passes what a first backup leaves if it fails before it has written a file.
	isUnused() (bool, error)
	// lock fails with disk.ErrLocked if another process has the lock: at once, or with a context when that ends.
	lock() (io.Closer, error)
	awaitLock(context.Context) (io.Closer, error)
}

// placeAt takes a folder or a bucket's URL.
func placeAt(location, scratch string) (place, error) {
	if !bucket.IsURL(location) {
		return inFolder(location), nil
	}
	b, err := bucket.Open(context.Background(), location, nil)
	return inBucket{Bucket: b, scratch: scratch}, err
}

// watch returns a check that a folder's path still leads to the same one. Once its volume is unmounted, all in it looks empty, and is made anew.
func watch(at place) func() error {
	was, err := os.Stat(at.path(""))
	if err != nil {
		return func() error { return nil } // it is a bucket, or is yet to be made
	}
	return func() error {
		is, err := os.Stat(at.path(""))
		if err == nil && !os.SameFile(was, is) {
			return fmt.Errorf("%s was unmounted or moved while it was opened", at.path(""))
		}
		return err
	}
}

type inFolder string

func (f inFolder) path(name string) string { return filepath.Join(string(f), name) }

func (f inFolder) has(name string) error {
	_, err := os.Stat(f.path(name))
	return err
}

func (f inFolder) read(name string) ([]byte, error) { return os.ReadFile(f.path(name)) }

func (f inFolder) write(name string, data []byte, mode fs.FileMode) error {
	return disk.Replace(f.path(name), data, mode)
}

func (f inFolder) sub(name string) (disk.FS, error) { return disk.OS(f.path(name)) }

func (f inFolder) archiveToExtend(uint64) (disk.FS, error) { return f.sub(setup.ArchiveFolder) }

func (f inFolder) isUnused() (bool, error) {
	empty, err := disk.IsEmpty(string(f), setup.ArchiveFolder)
	if !empty || err != nil {
		return false, err
	}
	return disk.IsEmpty(f.path(setup.ArchiveFolder))
}

func (f inFolder) lock() (io.Closer, error) { return disk.Lock(string(f)) }

func (f inFolder) awaitLock(ctx context.Context) (io.Closer, error) {
	return disk.LockContext(ctx, string(f))
}

// inBucket has no lock. Its keepers agree on the ID without one, and Books notices one that still writes.
type inBucket struct {
	*bucket.Bucket
	// scratch is the local folder for drafts.
	scratch string
	// ofOneKeeper is set for a keeper's own place, whose files that keeper checks.
	ofOneKeeper bool
	// doubted, if it is not 0, is the first epoch that a failed write may have damaged.
	doubted uint64
}

func (b inBucket) path(name string) string { return b.Path(name) }

func (b inBucket) has(name string) error {
	_, _, err := b.Range(name, 0, 1)
	return err
}

func (b inBucket) read(name string) ([]byte, error) { return disk.ReadFile(b.Folder(b.scratch), name) }

func (b inBucket) write(name string, data []byte, _ fs.FileMode) error {
	content := io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
	// Some stores take only one write a second to a name.
	if b.Compare(name, content) == nil {
		return nil
	}
	return b.Put(name, content)
}

func (b inBucket) sub(name string) (disk.FS, error) { return b.Folder(b.scratch).Sub(name) }

func (b inBucket) archiveToExtend(proven uint64) (disk.FS, error) {
	folder, err := b.sub(setup.ArchiveFolder)
	if err != nil || b.ofOneKeeper {
		return folder, err
	}
	if b.doubted > 0 {
		proven = min(proven, b.doubted-1)
	}
	return hideUnproven(folder, proven)
}

// isUnused also passes a backup that has lost its manifest. Whose it is, is checked later.
func (b inBucket) isUnused() (bool, error) {
	names, err := b.List()
	return !slices.ContainsFunc(names, func(name string) bool { return name != networkFile && name != genesisFile && name != retentionFile }), err
}

func (inBucket) lock() (io.Closer, error) { return io.NopCloser(nil), nil }

func (b inBucket) awaitLock(context.Context) (io.Closer, error) { return b.lock() }
