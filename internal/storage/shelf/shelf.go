// Package shelf moves an archive's files to a bucket, and reads them there as if they had stayed.
//
// A stub takes a file's place in the folder, under the same name. It has the SHA-256 of each chunk,
// so the bucket can withhold a file, but cannot change what a reader gets.
package shelf

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// keptReaders is how many files keep what was last fetched of them, since reads come in runs. Each takes up to 6 MB.
const keptReaders = 16

// ErrNoBucket means that a file is in a bucket, and none was given.
var ErrNoBucket = errors.New("this keeper has moved old epochs to a bucket: give --bucket as before")

// Shelf is an archive's folder. It is safe for concurrent use.
//
// A file that the bucket has lost or changed reads as a damaged file of the folder. If the bucket does not answer, the error matches bucket.ErrFailed.
type Shelf struct {
	disk.FS
	bucket    *bucket.Bucket
	readers   *lru.Cache[stubID, *bucket.Reader]
	badCopies *atomic.Uint64
	// missing has the names that the bucket lacked when last asked, so that one loss counts once.
	missing *sync.Map
}

// New returns the shelf of a folder. With a nil bucket, reads of files that were moved fail with ErrNoBucket.
func New(folder disk.FS, b *bucket.Bucket) *Shelf {
	readers, _ := lru.New[stubID, *bucket.Reader](keptReaders) // it fails only for a size below 1
	return &Shelf{FS: folder, bucket: b, readers: readers, badCopies: new(atomic.Uint64), missing: new(sync.Map)}
}

// Until returns the same shelf, with calls to the bucket that end when ctx does.
func (s *Shelf) Until(ctx context.Context) *Shelf {
	bound := New(s.FS, s.bucket.Until(ctx))
	bound.badCopies, bound.missing = s.badCopies, s.missing
	return bound
}

// Open sends nothing to the bucket.
func (s *Shelf) Open(name string) (disk.File, error) {
	local, err := s.FS.Open(name)
	if err != nil {
		return nil, err
	}
	stub := readStub(local, name)
	if stub == nil {
		return local, nil
	}
	return file{Reader: s.newReader(stub), shelf: s, stub: stub}, local.Close()
}

// InBucket reports whether a file is in the bucket alone, and has a sound stub.
func (s *Shelf) InBucket(f archive.File) bool { return s.stubOf(f) != nil }

// Fingerprint returns the one that a file was moved with, or nil. Only versions 5 to 7 have stored any.
func (s *Shelf) Fingerprint(f archive.File) []byte {
	if stub := s.stubOf(f); stub != nil && len(stub.fingerprint) == sha256.Size {
		return stub.fingerprint
	}
	return nil
}

// Moved reports whether an epoch's index or record is in the bucket alone. A nil Shelf has moved none.
func (s *Shelf) Moved(epoch uint64) bool {
	return s != nil && slices.ContainsFunc(archive.KeptFilesOf(epoch), s.isStub)
}

func (s *Shelf) isStub(f archive.File) bool {
	local, err := s.FS.Open(f.Name())
	if err != nil {
		return false
	}
	defer local.Close()
	return startsAsStub(local, f.Name())
}

func (s *Shelf) stubOf(f archive.File) *stub {
	if s == nil {
		return nil
	}
	local, err := s.FS.Open(f.Name())
	if err != nil {
		return nil
	}
	defer local.Close()
	return readStub(local, f.Name())
}

// Probe fetches and checks a random chunk of a file, if that has been moved.
func (s *Shelf) Probe(f archive.File) error {
	stub := s.stubOf(f)
	switch {
	case stub == nil && s != nil && s.isStub(f):
		return disk.Corrupt(s.FS, f.Name(), "it fails its checksum")
	case stub == nil:
		return nil
	}
	_, err := s.newReader(stub).ReadAt(make([]byte, 1), rand.N(stub.size))
	return err
}

// BadCopies counts how often the bucket has turned out to lack a file, or to have changed it.
func (s *Shelf) BadCopies() uint64 { return s.badCopies.Load() }

func (s *Shelf) newReader(stub *stub) *bucket.Reader {
	return bucket.NewReader(stub.size, func(offset, length int64) ([]byte, error) { return s.fetch(stub, offset, length) })
}

func (s *Shelf) fetch(stub *stub, offset, length int64) ([]byte, error) {
	if s.bucket == nil {
		return nil, ErrNoBucket
	}
	data, _, err := s.bucket.Range(stub.name, offset, length)
	rot, rotten := errors.AsType[*disk.CorruptError](err)
	switch {
	case rotten:
		return nil, s.badCopy(stub, "is rotten: "+rot.Reason)
	case errors.Is(err, fs.ErrNotExist):
		if _, counted := s.missing.LoadOrStore(stub.name, true); counted {
			return nil, s.damage(stub, "is missing")
		}
		return nil, s.badCopy(stub, "is missing")
	case err != nil:
		return nil, err
	case int64(len(data)) != length || !bytes.HasPrefix(stub.sumsFrom(offset), sumsOf(data)):
		return nil, s.badCopy(stub, fmt.Sprintf("has changed, after offset %d", offset))
	}
	s.missing.Delete(stub.name)
	return data, nil
}

func (s *Shelf) badCopy(stub *stub, fault string) error {
	s.badCopies.Add(1)
	return s.damage(stub, fault)
}

func (s *Shelf) damage(stub *stub, fault string) error {
	s.readers.Remove(stub.stubID) // a repair must see the damage too
	return disk.Corrupt(s.FS, stub.name, "its copy at %s %s", s.bucket.Path(stub.name), fault)
}

// file is one that has been moved.
type file struct {
	*bucket.Reader
	shelf *Shelf
	stub  *stub
}

// ChunkSums makes a moved file an archive.Summed.
func (f file) ChunkSums() []byte { return f.stub.sums }

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	if kept := f.stub.keptAt(offset, len(p)); kept != nil {
		return copy(p, kept), nil
	}
	var reader io.ReaderAt = f.Reader
	if earlier, found, _ := f.shelf.readers.PeekOrAdd(f.stub.stubID, f.Reader); found {
		reader = earlier
	}
	return reader.ReadAt(p, offset)
}
