package disk

import (
	"io"
	"math"
)

// releaseBytes is the unit in which Release gives pages back.
const releaseBytes = 4 << 20

// Release lets the next writes reuse the pages of earlier ones. On a virtual machine,
// a page that was never used costs several times the write. journal/keeper-cpu.md has the figures.
func (f osFile) Release(from, to int64) {
	// The first unit stays, for the sake of headers and small files.
	first, end := max(from/releaseBytes, 1), to/releaseBytes
	if first < end {
		f.dropFromCache(first*releaseBytes, (end-first)*releaseBytes)
	}
}

// Reload reads the file in order, which is much faster than the scattered reads that follow.
func (f osFile) Reload() {
	_, _ = io.Copy(io.Discard, io.NewSectionReader(f, 0, math.MaxInt64)) // those reads report any failure
}
