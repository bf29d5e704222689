package bucket

import (
	"errors"
	"io"
	"slices"
	"sync"
)

const (
	// ChunkBytes is the unit in which a Reader fetches.
	ChunkBytes = 32 << 10
	// A Reader keeps its last few windows. One that is read to its end gives way to a larger one.
	keptWindows, maxWindowBytes = 6, 1 << 20
)

// Fetch returns exactly the given range of a file. That starts at a chunk, and ends at one or at the file's end.
type Fetch func(offset, length int64) ([]byte, error)

// Reader reads a distant file in few requests. It is safe for concurrent use, and no read waits for another.
type Reader struct {
	size  int64
	fetch Fetch

	mu      sync.Mutex
	windows []window
}

type window struct {
	offset int64
	data   []byte
}

func (w window) end() int64 { return w.offset + int64(len(w.data)) }

// NewReader returns a Reader of a file of the given size.
func NewReader(size int64, fetch Fetch) *Reader { return &Reader{size: size, fetch: fetch} }

// ReadAt implements [io.ReaderAt].
func (r *Reader) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		if at < 0 || at >= r.size {
			return n, io.EOF
		}
		w, err := r.windowAt(at, int64(len(p)-n))
		if err != nil {
			return n, err
		}
		n += copy(p[n:], w.data[at-w.offset:])
	}
	return n, nil
}

func (r *Reader) windowAt(at, wanted int64) (window, error) {
	if w, found := r.find(at); found {
		return w, nil
	}
	start := at - at%ChunkBytes
	before, continued := r.find(start - 1)
	chunks := (at + wanted - start + ChunkBytes - 1) / ChunkBytes
	length := max(chunks*ChunkBytes, 2*int64(len(before.data)))
	data, err := r.fetch(start, min(length, maxWindowBytes, r.size-start))
	if err != nil {
		return window{}, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	// A run of reads keeps two windows, since a block may lie across them.
	r.windows = slices.DeleteFunc(r.windows, func(w window) bool { return continued && w.end() == before.offset })
	r.windows = slices.Delete(r.windows, 0, max(len(r.windows)+1-keptWindows, 0))
	r.windows = append(r.windows, window{start, data})
	return window{start, data}, nil
}

func (r *Reader) find(at int64) (window, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range r.windows {
		if w.offset <= at && at < w.end() {
			return w, true
		}
	}
	return window{}, false
}

// The rest makes a Reader a disk.File that cannot be written.

// Size returns the file's.
func (r *Reader) Size() (int64, error) { return r.size, nil }

// WriteAt always fails.
func (*Reader) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }

// Truncate always fails.
func (*Reader) Truncate(int64) error { return errors.ErrUnsupported }

// Sync does nothing.
func (*Reader) Sync() error { return nil }

// Close does nothing, so a Reader can be shared.
func (*Reader) Close() error { return nil }

// Release does nothing.
func (*Reader) Release(_, _ int64) {}

// Reload does nothing.
func (*Reader) Reload() {}
