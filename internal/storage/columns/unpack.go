package columns

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
	"google.golang.org/protobuf/encoding/protowire"
)

var decompressors = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// KeyReader reads a list of Keys that may be costly to fetch.
type KeyReader interface {
	// Read fails with ErrMalformed for a place that the list lacks.
	Read(place uint64) ([]byte, error)
	// Precedes reports whether the key in a place is known, with no read, to come before another.
	Precedes(place uint64, other []byte) bool
}

// cursor is what is left to read of a column.
type cursor struct {
	rest    []byte
	asSteps bool
	last    uint64
}

// unpacker appends rows to out. After an error it reads only zeros, which end every message.
type unpacker struct {
	rowFields[cursor]
	keys KeyReader
	// unread has the columns that no row has used yet.
	unread   []byte
	literals [][]byte
	lastRest []byte
	// passing is set for a row that is not wanted, so that its keys need not be looked up.
	passing bool
	out     []byte
	size    int
	err     error
}

// Unpack yields a block's rows from the first key at or after from. It reads no host's key that it can do without.
// An error, which is the reader's or ErrMalformed, ends it.
func Unpack(block, from []byte, keys KeyReader) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		u := &unpacker{keys: keys}
		for left := u.decompress(block); left > 0; left-- {
			row := u.row(from)
			if u.err != nil {
				break
			}
			if !u.passing && !yield(row, nil) {
				return
			}
		}
		if u.require(len(u.out) == u.size); u.err != nil {
			yield(Row{}, u.err)
		}
	}
}

// require notes that the block is malformed unless a condition holds, and reports whether all is well so far.
func (u *unpacker) require(condition bool) bool {
	if !condition {
		u.err = cmp.Or(u.err, ErrMalformed)
	}
	return u.err == nil
}

func cutHead(block []byte) (rows, size, columnBytes uint64, rest []byte, ok bool) {
	rows, block, _ = cutVarint(block)
	size, block, _ = cutVarint(block)
	columnBytes, rest, ok = cutVarint(block)
	return rows, size, columnBytes, rest, ok && size <= MaxBytes && columnBytes <= MaxBytes
}

// Measure returns the most rows that Unpack yields of a block, and the memory that their contents take.
func Measure(block []byte) (rows, bytes uint64) {
	rows, size, columnBytes, _, ok := cutHead(block)
	if !ok {
		return 0, 0
	}
	return min(rows, columnBytes), size + columnBytes
}

func (u *unpacker) decompress(block []byte) (rows uint64) {
	rows, size, columnBytes, block, ok := cutHead(block)
	if !u.require(ok) {
		return 0
	}
	r := decompressors.Get().(io.ReadCloser)
	defer decompressors.Put(r)
	u.unread, u.out, u.size = make([]byte, columnBytes), make([]byte, 0, size), int(size)
	err := r.(flate.Resetter).Reset(bytes.NewReader(block), nil)
	if err == nil {
		_, err = io.ReadFull(r, u.unread)
	}
	u.require(err == nil)
	return rows
}

func (u *unpacker) row(from []byte) Row {
	start := len(u.out)
	u.passing = false
	section := u.literal(&u.section)
	u.write(section)
	if u.number(&u.host, roleForms) == formKey {
		place := u.number(&u.host, rolePlaces)
		sought, inSection := bytes.CutPrefix(from, section)
		u.passing = inSection && len(sought) >= KeySize && u.keys.Precedes(place, sought[:KeySize])
		u.hostKey(place)
	}
	restStart, shared := len(u.out), u.number(&u.shared, roleNumbers)
	if u.require(shared <= uint64(len(u.lastRest))) {
		u.write(u.lastRest[:shared])
	}
	u.write(u.literal(&u.rest))
	u.lastRest = u.out[restStart:]
	key := slices.Clip(u.out[start:])
	u.passing = u.passing || bytes.Compare(key, from) < 0
	u.bytes(&u.value, 0)
	return Row{Key: key, Value: slices.Clip(u.out[start+len(key):])}
}

func (u *unpacker) write(data []byte) {
	if u.require(len(u.out)+len(data) <= u.size) {
		u.out = append(u.out, data...)
	}
}

func (u *unpacker) column(f *field[cursor], r role) *cursor {
	if f.columns[r] == nil {
		f.columns[r] = u.nextColumn(r)
	}
	return f.columns[r]
}

func (u *unpacker) nextColumn(r role) *cursor {
	data, size := protowire.ConsumeBytes(u.unread)
	if !u.require(size > 0 && (r == roleData || len(data) > 0)) {
		return new(cursor)
	}
	u.unread = u.unread[size:]
	if r == roleData {
		return &cursor{rest: data}
	}
	return &cursor{rest: data[1:], asSteps: data[0] == numbersAsSteps}
}

func (u *unpacker) number(f *field[cursor], r role) uint64 {
	c := u.column(f, r)
	n, size := protowire.ConsumeVarint(c.rest)
	if !u.require(size > 0) {
		return 0
	}
	c.rest = c.rest[size:]
	if !c.asSteps {
		return n
	}
	c.last += uint64(protowire.DecodeZigZag(n))
	return c.last
}

func (u *unpacker) literal(f *field[cursor]) []byte {
	length := u.number(f, roleNumbers)
	c := u.column(f, roleData)
	if !u.require(length <= uint64(len(c.rest))) {
		return nil
	}
	data := c.rest[:length]
	c.rest = c.rest[length:]
	return data
}

func (u *unpacker) bytes(f *field[cursor], depth int) {
	switch form := u.number(f, roleForms); form {
	case formLiteral:
		data := u.literal(f)
		if len(data) >= longLiteral {
			u.literals = append(u.literals, data)
		}
		u.write(data)
	case formKey:
		u.hostKey(u.number(f, rolePlaces))
	case formRepeat:
		earlier := u.number(f, roleRepeats)
		if u.require(earlier < uint64(len(u.literals))) {
			u.write(u.literals[earlier])
		}
	default:
		if u.require(form == formMessage && depth < maxDepth) {
			u.message(f, depth+1)
		}
	}
}

func (u *unpacker) hostKey(place uint64) {
	if u.passing || u.err != nil {
		u.write(make([]byte, KeySize))
		return
	}
	var key []byte
	key, u.err = u.keys.Read(place)
	u.write(key)
}

func (u *unpacker) message(f *field[cursor], depth int) {
	for {
		tag := u.number(f, roleTags)
		if tag == 0 || !u.require(u.count <= maxFields && len(u.out) < u.size) {
			return
		}
		inner := f.child(tag, &u.count)
		u.out = binary.AppendUvarint(u.out, tag)
		switch _, kind := protowire.DecodeTag(tag); kind {
		case protowire.VarintType:
			u.out = binary.AppendUvarint(u.out, u.number(inner, roleNumbers))
		case protowire.BytesType:
			u.delimited(inner, depth)
		default:
			u.write(u.literal(inner))
		}
	}
}

// delimited writes a value after its length, for which one byte is enough as a rule.
func (u *unpacker) delimited(f *field[cursor], depth int) {
	u.out = append(u.out, 0)
	start := len(u.out)
	u.bytes(f, depth)
	length := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(len(u.out)-start))
	u.out[start-1] = length[0]
	if len(length) > 1 {
		u.out = slices.Insert(u.out, start, length[1:]...)
	}
}
