package archive

import lru "github.com/hashicorp/golang-lru/v2"

const (
	// A directory below largeDirectory bytes is about as quick to read as a few blocks, so it is not kept.
	largeDirectory = 4 * blockBytes
	// keptDirectories take about 4 MB each for epochs of a million hosts.
	keptDirectories = 8
)

// directories keeps the large directories that were read last. A look-up otherwise costs time
// in proportion to its table's size, and reading a table by pages the square of that.
// The zero value keeps none.
type directories struct {
	kept *lru.Cache[directoryID, []block]
}

// directoryID has the directory's checksum, so a file that is written again with other rows is read afresh.
type directoryID struct {
	path string
	extent
}

func newDirectories() directories {
	kept, _ := lru.New[directoryID, []block](keptDirectories) // it fails only for a size below 1
	return directories{kept}
}

// load gives a table its blocks, the first of which is at offset.
func (d directories) load(t *Table, directory extent, offset uint64) error {
	if d.kept == nil || directory.size < largeDirectory {
		return t.readDirectory(directory, offset)
	}
	id := directoryID{t.path, directory}
	if blocks, found := d.kept.Get(id); found {
		t.blocks = blocks
		return nil
	}
	if err := t.readDirectory(directory, offset); err != nil {
		return err
	}
	d.kept.Add(id, t.blocks)
	return nil
}
