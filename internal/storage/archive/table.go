package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
	"syscall"

	"kestrelgrid.example/assay/internal/storage/basis"
	"kestrelgrid.example/assay/internal/storage/columns"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// Table is an open file of the archive. It is safe for concurrent use.
type Table struct {
	io.Closer
	in   io.ReaderAt
	path string
	size int64
	rows uint64
	// room is 0, unless this is a copy that may be forged.
	room uint64
	*contents

	packed, skims bool
	pages         *readPages
	parsedBasis   func() (*basis.Basis, error)
}

// ReadTable opens a file that is in no archive. The path is for errors. The table needs no closing.
func ReadTable(in io.ReaderAt, size int64, f File, path string) (*Table, error) {
	return readTable(in, size, f, path, directories{}, 0)
}

// readTable checks all but the blocks. The header makes sure that a file under
// the wrong name is not taken for another epoch.
func readTable(in io.ReaderAt, size int64, f File, path string, known directories, room uint64) (*Table, error) {
	t := &Table{in: in, path: path, size: size, room: room, pages: &readPages{byNumber: map[uint64]columns.Keys{}}}
	t.parsedBasis = sync.OnceValues(t.readBasis)
	want := header(plainMagic, f)
	head, err := t.read(0, uint32(min(int64(len(want)), size)))
	if err != nil {
		return nil, err
	}
	if err := t.checkHeader(head, f); err != nil {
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

// checkHeader also notes whether the file is packed.
func (t *Table) checkHeader(head []byte, f File) error {
	asPlain, asPacked := disk.CheckMagic(t.path, head, header(plainMagic, f)), disk.CheckMagic(t.path, head, header(packedMagic, f))
	t.packed = asPacked == nil
	if _, other := errors.AsType[*disk.VersionError](asPlain); other {
		return asPacked
	}
	return asPlain
}

// readDirectory checks that the blocks exactly fill the file from offset on.
func (t *Table) readDirectory(directory extent, offset uint64) error {
	if err := t.Admit(uint64(directory.size) / extentSize * rowMemory); err != nil {
		return err
	}
	rest, err := t.readBlock(directory)
	if err != nil {
		return err
	}
	// Blocks are mostly near full, and each has a row here.
	t.contents = &contents{blocks: make([]block, 0, min(directory.offset/blockBytes*9/8+1, uint64(len(rest)/extentSize)))}
	for len(rest) > 0 {
		var row Row
		row, rest, _ = cutRow(rest)
		b, ok := decodeBlock(row, t.packed)
		if !ok || !t.add(b) {
			return t.corrupt("its directory is malformed")
		}
		if b.offset != offset {
			return t.corrupt("its directory skips from offset %d to %d", offset, b.offset)
		}
		offset = b.end()
	}
	if offset != directory.offset {
		return t.corrupt("its blocks end at offset %d, not %d", offset, directory.offset)
	}
	return nil
}

// Size returns the number of bytes.
func (t *Table) Size() int64 { return t.size }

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

// GetEach looks up many keys, and reads each block once. It calls use with the place of each key that has a row, in order of key.
func (t *Table) GetEach(keys [][]byte, use func(place int, value []byte) error) error {
	left := make([]int, len(keys))
	for place := range left {
		left[place] = place
	}
	slices.SortFunc(left, func(a, b int) int { return bytes.Compare(keys[a], keys[b]) })
	for len(left) > 0 && t.blockOf(keys[left[0]]) < len(t.blocks) {
		current := t.blockOf(keys[left[0]])
		for row, err := range t.Scan(keys[left[0]]) {
			for ; err == nil && len(left) > 0 && bytes.Compare(keys[left[0]], row.Key) <= 0; left = left[1:] {
				if bytes.Equal(keys[left[0]], row.Key) {
					err = use(left[0], row.Value)
				}
			}
			if err != nil {
				return err
			}
			if len(left) == 0 || t.blockOf(keys[left[0]]) != current {
				break
			}
		}
	}
	return nil
}

// blockOf returns the place of the first block that ends at or after a key.
func (t *Table) blockOf(key []byte) int {
	place, _ := slices.BinarySearchFunc(t.blocks, key, func(b block, key []byte) int { return bytes.Compare(b.lastKey, key) })
	return place
}

// Scan yields rows in order, from the first key at or after from. An error is
// the last thing that it yields.
func (t *Table) Scan(from []byte) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for _, b := range t.blocks[t.blockOf(from):] {
			if !t.scanBlock(b, from, yield) {
				return
			}
		}
	}
}

// VerifyChecksums reads every byte, and unpacks none. It finds any damage that a file has come to since it was verified.
func (t *Table) VerifyChecksums() error {
	for _, b := range slices.Concat(t.keyPages, []block{{extent: t.basis}}, t.blocks) {
		if _, err := t.readBlock(b.extent); err != nil {
			return err
		}
	}
	return nil
}

// Verify reads and unpacks every block.
func (t *Table) Verify() error {
	if _, err := t.allKeys(); err != nil {
		return err
	}
	if _, err := t.readBlock(t.basis); err != nil {
		return err
	}
	var count uint64
	var previous []byte
	for row, err := range t.Skim().Scan(nil) {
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

// scanBlock yields a block's rows from a key on, and reports whether the scan goes on.
func (t *Table) scanBlock(b block, from []byte, yield func(Row, error) bool) bool {
	var lastKey []byte
	for row, err := range t.rowsOf(b, from) {
		if err != nil {
			yield(Row{}, err)
			return false
		}
		if bytes.Compare(row.Key, from) >= 0 && !yield(row, nil) {
			return false
		}
		lastKey = row.Key
	}
	if lastKey == nil || !bytes.Equal(lastKey, b.lastKey) {
		yield(Row{}, t.malformed(b))
		return false
	}
	return true
}

// rowsOf yields a block's rows, and may leave out those before a key.
func (t *Table) rowsOf(b block, from []byte) iter.Seq2[Row, error] {
	data, err := t.readBlock(b.extent)
	if err == nil && b.kind != kindPlain {
		rows, unpacked := columns.Measure(data)
		err = t.Admit(rows*rowMemory + unpacked)
	}
	switch {
	case err != nil:
		return Rows(nil, err)
	case b.kind == kindStripped && !t.skims:
		return Rows(t.restore(b, data))
	case b.kind != kindPlain:
		return t.unpack(b, data, from)
	}
	return func(yield func(Row, error) bool) {
		for rest := data; len(rest) > 0; {
			row, after, ok := cutRow(rest)
			if !ok {
				yield(Row{}, t.malformed(b))
				return
			}
			if !yield(row, nil) {
				return
			}
			rest = after
		}
	}
}

// Rows yields a list of rows, or only the error if there is one.
func Rows(rows []Row, err error) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if err != nil {
			yield(Row{}, err)
			return
		}
		for _, row := range rows {
			if !yield(row, nil) {
				return
			}
		}
	}
}

func (t *Table) malformed(b block) error {
	return t.corrupt("the block at offset %d is malformed", b.offset)
}

func (t *Table) readBlock(e extent) ([]byte, error) {
	data, err := t.read(e.offset, e.size)
	if err != nil {
		return nil, err
	}
	return data, t.checkBlock(e, data)
}

func (t *Table) checkBlock(e extent, data []byte) error {
	if disk.Checksum(data) != e.checksum {
		return t.corrupt("the block at offset %d fails its checksum", e.offset)
	}
	return nil
}

func (t *Table) read(offset uint64, size uint32) ([]byte, error) {
	if err := t.Admit(uint64(size)); err != nil {
		return nil, err
	}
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
