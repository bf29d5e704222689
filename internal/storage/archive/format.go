package archive

import (
	"encoding/binary"

	"kestrelgrid.example/assay/internal/storage/columns"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// A file is a header, blocks of rows, a directory and a footer.
//
//	header     the magic, the file's name and a newline
//	row        a key and a value, each after its length as a varint
//	directory  one row for each block: its last key, and its extent
//	extent     offset (8 bytes), size (4) and checksum (4), big-endian
//	footer     the directory's extent, the number of rows (8), a checksum of both (4)
//
// In a packed file, a block's kind follows its extent. The hosts' keys come first, and then any basis.
const (
	plainMagic  = "assay/1/archive/"
	packedMagic = "assay/2/archive/"
	extentSize  = 8 + 4 + 4
	footerSize  = extentSize + 8 + 4
	// blockBytes is what a look-up reads besides the directory. A larger row
	// has a block to itself.
	blockBytes = 16 << 10
)

// Limits on what an archive stores.
const (
	MaxKeyBytes   = 1 << 10
	MaxValueBytes = 512 << 20
	MaxFileBytes  = 64 << 30
)

// Row is a key and its value. The caller may keep it.
type Row = columns.Row

// kind says what a block of a packed file holds.
type kind byte

const (
	kindPlain    kind = iota // rows, as in a plain file
	kindColumns              // rows, as package columns packs them
	kindStripped             // the same, after package basis has stripped them
	kindKeys                 // a page of hosts' keys
	kindBasis
)

// PositionKey is the key of a stream's item in its Table. Positions start at 0.
func PositionKey(position uint64) []byte { return binary.BigEndian.AppendUint64(nil, position) }

func header(magic string, f File) string { return magic + f.Name() + "\n" }

func cutRows(block []byte) (rows []Row, ok bool) {
	for ok = true; ok && len(block) > 0; {
		var row Row
		row, block, ok = cutRow(block)
		rows = append(rows, row)
	}
	return rows, ok
}

func appendRow(block, key, value []byte) []byte {
	block = append(binary.AppendUvarint(block, uint64(len(key))), key...)
	return append(binary.AppendUvarint(block, uint64(len(value))), value...)
}

func cutRow(block []byte) (row Row, rest []byte, ok bool) {
	if row.Key, block, ok = cutField(block); ok {
		row.Value, rest, ok = cutField(block)
	}
	return row, rest, ok
}

func cutField(b []byte) (field, rest []byte, ok bool) {
	length, n := binary.Uvarint(b)
	if n <= 0 || length > uint64(len(b)-n) {
		return nil, nil, false
	}
	return b[n:][:length:length], b[n:][length:], true
}

// extent locates a block and vouches for its content.
type extent struct {
	offset         uint64
	size, checksum uint32
}

func (e extent) end() uint64 { return e.offset + uint64(e.size) }

func (e extent) encode() []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, footerSize), e.offset)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, e.size), e.checksum)
}

func decodeExtent(b []byte) extent {
	return extent{binary.BigEndian.Uint64(b), binary.BigEndian.Uint32(b[8:]), binary.BigEndian.Uint32(b[12:])}
}

func encodeFooter(directory extent, rows uint64) []byte {
	b := binary.BigEndian.AppendUint64(directory.encode(), rows)
	return binary.BigEndian.AppendUint32(b, disk.Checksum(b))
}
