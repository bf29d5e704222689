package archive

import (
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"kestrelgrid.example/assay/internal/storage/columns"
)

const (
	// A directory below largeDirectory bytes is about as quick to read as a few blocks, so it is not kept.
	largeDirectory = 4 * blockBytes
	// keptDirectories take about 4 MB each for epochs of a million hosts, and 36 MB with their keys.
	keptDirectories = 8
)

// contents is what a file's directory says.
type contents struct {
	// blocks are those with rows.
	blocks   []block
	keyPages []block
	basis    extent
	// keys has all pages, once a read has needed many.
	keys atomic.Pointer[columns.Keys]
}

type block struct {
	lastKey []byte
	extent
	kind kind
}

func decodeBlock(row Row, packed bool) (b block, ok bool) {
	switch {
	case packed && len(row.Value) == extentSize+1:
		return block{row.Key, decodeExtent(row.Value), kind(row.Value[extentSize])}, true
	case !packed && len(row.Value) == extentSize:
		return block{row.Key, decodeExtent(row.Value), kindPlain}, true
	}
	return b, false
}

// add reports whether a block can be the file's next.
func (c *contents) add(b block) bool {
	switch b.kind {
	case kindKeys:
		c.keyPages = append(c.keyPages, b)
		before := uint64(len(c.keyPages) - 1)
		return b.size <= keyPageBytes && before < maxKeyPages && b.offset == c.keyPages[0].offset+before*keyPageBytes
	case kindBasis:
		c.basis = b.extent
		return b.size <= maxBasisBytes
	default:
		c.blocks = append(c.blocks, b)
		return b.kind <= kindStripped
	}
}

// directories keeps the large directories that were read last. A look-up otherwise costs time
// in proportion to its table's size, and reading a table by pages the square of that.
// The zero value keeps none.
type directories struct {
	kept *lru.Cache[directoryID, *contents]
}

// directoryID has the directory's checksum, so a file that is written again with other rows is read afresh.
type directoryID struct {
	path string
	extent
}

func newDirectories() directories {
	kept, _ := lru.New[directoryID, *contents](keptDirectories) // it fails only for a size below 1
	return directories{kept}
}

// load gives a table its blocks, the first of which is at offset.
func (d directories) load(t *Table, directory extent, offset uint64) error {
	if d.kept == nil || directory.size < largeDirectory {
		return t.readDirectory(directory, offset)
	}
	id := directoryID{t.path, directory}
	if kept, found := d.kept.Get(id); found {
		t.contents = kept
		return nil
	}
	if err := t.readDirectory(directory, offset); err != nil {
		return err
	}
	d.kept.Add(id, t.contents)
	return nil
}
