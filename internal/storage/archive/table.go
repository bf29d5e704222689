package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"syscall"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// Table is an open file of the archive. It is safe for concurrent use.
type Table struct {
	io.Closer
	in     io.ReaderAt
	path   string
	rows   uint64
	blocks []block
}

type block struct {
	lastKey []byte
	extent
}

// readTable checks all but the blocks. The header makes sure that a file under
// the wrong name is not taken for another epoch.
func readTable(in io.ReaderAt, size int64, f File, path string, known directories) (*Table, error) {
	t, want := &Table{in: in, path: path}, header(f)
	head, err := t.read(0, uint32(min(int64(len(want)), size)))
	if err != nil {
		return nil, err
	}
	if err := disk.CheckMagic(path, head, want); err != nil {
		return nil, err
	}
	if size < int64(len(want)+footerSize) {
		return nil, t.corrupt("it has only %d bytes", size)
	}
	end := uint64(size) - footerSize
	footer, err := t.read(end, footerSize)
	if err != nil {
		return nil, err
	}
	directory := decodeExtent(footer)
	t.rows = binary.BigEndian.Uint64(footer[extentSize:])
	if !bytes.Equal(footer, encodeFooter(directory, t.rows)) || directory.offset > end || directory.end() != end {
		return nil, t.corrupt("its footer is missing or fails its checksum")
	}
	return t, known.load(t, directory, uint64(len(want)))
}

// readDirectory checks that the blocks exactly fill the file from offset on.
func (t *Table) readDirectory(directory extent, offset uint64) error {
	rest, err := t.readBlock(directory)
	if err != nil {
		return err
	}
	// Blocks are mostly near full, and each has a row here.
	t.blocks = make([]block, 0, min(directory.offset/blockBytes*9/8+1, uint64(len(rest)/extentSize)))
	for len(rest) > 0 {
		var row Row
		var ok bool
		if row, rest, ok = cutRow(rest); !ok || len(row.Value) != extentSize {
			return t.corrupt("its directory is malformed")
		}
		b := block{row.Key, decodeExtent(row.Value)}
		if b.offset != offset {
			return t.corrupt("its directory skips from offset %d to %d", offset, b.offset)
		}
		t.blocks, offset = append(t.blocks, b), b.end()
	}
	if offset != directory.offset {
		return t.corrupt("its blocks end at offset %d, not %d", offset, directory.offset)
	}
	return nil
}

// Len returns the number of rows.
func (t *Table) Len() uint64 { return t.rows }

// Get looks up one key.
func (t *Table) Get(key []byte) (value []byte, found bool, err error) {
	for row, err := range t.Scan(key) {
		if err != nil || !bytes.Equal(row.Key, key) {
			return nil, false, err
		}
		return row.Value, true, nil
	}
	return nil, false, nil
}

// Scan yields rows in order, from the first key at or after from. An error is
// the last thing that it yields.
func (t *Table) Scan(from []byte) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		first, _ := slices.BinarySearchFunc(t.blocks, from, func(b block, key []byte) int { return bytes.Compare(b.lastKey, key) })
		for _, b := range t.blocks[first:] {
			rows, err := t.readRows(b)
			if err != nil {
				yield(Row{}, err)
				return
			}
			for _, row := range rows {
				if bytes.Compare(row.Key, from) >= 0 && !yield(row, nil) {
					return
				}
			}
		}
	}
}

func (t *Table) verify() error {
	var count uint64
	var previous []byte
	for row, err := range t.Scan(nil) {
		if err != nil {
			return err
		}
		if count > 0 && bytes.Compare(row.Key, previous) <= 0 {
			return t.corrupt("row %d is out of order", count)
		}
		count, previous = count+1, row.Key
	}
	if count != t.rows {
		return t.corrupt("it has %d rows, not %d", count, t.rows)
	}
	return nil
}

func (t *Table) readRows(b block) ([]Row, error) {
	rest, err := t.readBlock(b.extent)
	if err != nil {
		return nil, err
	}
	rows := make([]Row, 0, min(t.rows/uint64(len(t.blocks))+8, uint64(len(rest))))
	for ok := true; ok; {
		var row Row
		row, rest, ok = cutRow(rest)
		if rows = append(rows, row); ok && len(rest) == 0 && bytes.Equal(row.Key, b.lastKey) {
			return rows, nil
		}
	}
	return nil, t.corrupt("the block at offset %d is malformed", b.offset)
}

func (t *Table) readBlock(e extent) ([]byte, error) {
	data, err := t.read(e.offset, e.size)
	if err == nil && disk.Checksum(data) != e.checksum {
		return nil, t.corrupt("the block at offset %d fails its checksum", e.offset)
	}
	return data, err
}

func (t *Table) read(offset uint64, size uint32) ([]byte, error) {
	data := make([]byte, size)
	n, err := t.in.ReadAt(data, int64(offset))
	switch {
	case n == len(data):
		return data, nil
	case errors.Is(err, io.EOF):
		return nil, t.corrupt("it ends at offset %d", offset+uint64(n))
	case errors.Is(err, syscall.EIO):
		return nil, t.corrupt("it cannot be read at offset %d: %v", offset+uint64(n), err)
	}
	return nil, err
}

func (t *Table) corrupt(format string, args ...any) error {
	return &disk.CorruptError{Path: t.path, Reason: fmt.Sprintf(format, args...)}
}
