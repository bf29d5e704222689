package columns

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/flate"
	"google.golang.org/protobuf/encoding/protowire"
)

// ownCodeBytes is the size from which a column repays a Huffman code of its own.
const ownCodeBytes = 512

var compressors = sync.Pool{New: func() any {
	const level = 5
	w, _ := flate.NewWriter(nil, level) // it fails only for an unknown level
	return w
}}

type column struct {
	data []byte
	// In a column of numbers, stepBytes is what they would take as steps.
	last      uint64
	stepBytes int
}

type packer struct {
	rowFields[column]
	keys    Keys
	columns []*column
	// literals has the long ones, and seen the latest of them with each start.
	literals [][]byte
	seen     map[[longLiteral]byte]int
}

// Pack returns a block for Unpack, which refuses it if the rows are past its limits.
func Pack(rows []Row, keys Keys) []byte {
	p := &packer{keys: keys, seen: map[[longLiteral]byte]int{}}
	var size int
	var lastRest []byte
	for _, row := range rows {
		lastRest = p.rowKey(row.Key, lastRest)
		p.bytes(&p.value, row.Value, 0)
		size += len(row.Key) + len(row.Value)
	}
	return p.compress(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(rows))), uint64(size)))
}

func (p *packer) rowKey(key, lastRest []byte) (rest []byte) {
	section, rest := key[:min(1, len(key))], key[min(1, len(key)):]
	p.literal(&p.section, section)
	if p.hostKey(&p.host, rest[:min(KeySize, len(rest))]) {
		rest = rest[KeySize:]
	} else {
		p.number(&p.host, roleForms, formLiteral)
	}
	shared := 0
	for shared < min(len(rest), len(lastRest)) && rest[shared] == lastRest[shared] {
		shared++
	}
	p.number(&p.shared, roleNumbers, uint64(shared))
	p.literal(&p.rest, rest[shared:])
	return rest
}

func (p *packer) column(f *field[column], r role) *column {
	if f.columns[r] == nil {
		f.columns[r] = new(column)
		p.columns = append(p.columns, f.columns[r])
	}
	return f.columns[r]
}

func (p *packer) number(f *field[column], r role, n uint64) {
	c := p.column(f, r)
	c.data = binary.AppendUvarint(c.data, n)
	c.stepBytes += protowire.SizeVarint(protowire.EncodeZigZag(int64(n - c.last)))
	c.last = n
}

func (p *packer) literal(f *field[column], data []byte) {
	p.number(f, roleNumbers, uint64(len(data)))
	c := p.column(f, roleData)
	c.data = append(c.data, data...)
}

// hostKey stores a value if it is a host's key, and reports whether it is.
func (p *packer) hostKey(f *field[column], value []byte) bool {
	place, found := p.keys.Find(value)
	if found {
		p.number(f, roleForms, formKey)
		p.number(f, rolePlaces, uint64(place))
	}
	return found
}

func (p *packer) bytes(f *field[column], value []byte, depth int) {
	if p.hostKey(f, value) {
		return
	}
	if depth < maxDepth && isMessage(value) {
		p.number(f, roleForms, formMessage)
		p.message(f, value, depth+1)
		return
	}
	if len(value) >= longLiteral {
		start := [longLiteral]byte(value)
		if earlier, found := p.seen[start]; found && bytes.Equal(p.literals[earlier], value) {
			p.number(f, roleForms, formRepeat)
			p.number(f, roleRepeats, uint64(earlier))
			return
		}
		p.seen[start] = len(p.literals)
		p.literals = append(p.literals, value)
	}
	p.number(f, roleForms, formLiteral)
	p.literal(f, value)
}

func (p *packer) message(f *field[column], fields []byte, depth int) {
	for len(fields) > 0 {
		var w wireField
		w, fields, _ = cutField(fields)
		p.number(f, roleTags, w.tag)
		inner := f.child(w.tag, &p.count)
		switch _, kind := protowire.DecodeTag(w.tag); kind {
		case protowire.VarintType:
			p.number(inner, roleNumbers, w.number)
		case protowire.BytesType:
			p.bytes(inner, w.data, depth)
		default:
			p.literal(inner, w.data)
		}
	}
	p.number(f, roleTags, 0)
}

// compress ignores the errors of writes, which all go to memory.
func (p *packer) compress(head []byte) []byte {
	encoded, size := make([][]byte, len(p.columns)), 0
	for i, c := range p.columns {
		encoded[i] = protowire.AppendBytes(nil, c.encode())
		size += len(encoded[i])
	}
	out := bytes.NewBuffer(binary.AppendUvarint(head, uint64(size)))
	w := compressors.Get().(*flate.Writer)
	defer compressors.Put(w)
	w.Reset(out)
	for i, data := range encoded {
		if i > 0 && max(len(data), len(encoded[i-1])) >= ownCodeBytes {
			_ = w.Flush()
		}
		_, _ = w.Write(data)
	}
	_ = w.Close()
	return out.Bytes()
}

// encode stores numbers as the steps between them, if that is shorter.
func (c *column) encode() []byte {
	switch {
	case c.stepBytes == 0:
		return c.data
	case c.stepBytes >= len(c.data):
		return append([]byte{numbersWhole}, c.data...)
	}
	steps := append(make([]byte, 0, 1+c.stepBytes), numbersAsSteps)
	for last, rest := uint64(0), c.data; len(rest) > 0; {
		n, size := binary.Uvarint(rest)
		steps = binary.AppendVarint(steps, int64(n-last))
		last, rest = n, rest[size:]
	}
	return steps
}
