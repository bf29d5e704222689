package meter

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"
)

// header opens every module: the magic number and version 1.
const header = "\x00asm\x01\x00\x00\x00"

// The types of values, and of a block without a result.
const (
	typeI32     = 0x7f
	typeI64     = 0x7e
	typeF32     = 0x7d
	typeF64     = 0x7c
	typeV128    = 0x7b
	typeFuncref = 0x70
	typeFunc    = 0x60
	typeNone    = 0x40
)

// The parts of a byte of a LEB128 number.
const (
	lebMore = 0x80
	lebSign = 0x40
)

var errDamaged = errors.New("it is damaged or cut short")

// reader reads the binary format. After its first error it gives zeros and has nothing left.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
	r.rest = nil
}

func (r *reader) failf(format string, args ...any) { r.fail(fmt.Errorf(format, args...)) }

func (r *reader) more() bool { return len(r.rest) > 0 }

// finish returns the first error, or one for bytes that were left unread.
func (r *reader) finish() error {
	if r.more() {
		r.fail(errDamaged)
	}
	return r.err
}

// since returns what was read after rest was the given slice.
func (r *reader) since(rest []byte) []byte { return rest[:len(rest)-len(r.rest)] }

func (r *reader) take(size uint32) []byte {
	if uint64(size) > uint64(len(r.rest)) {
		r.fail(errDamaged)
		return nil
	}
	taken := r.rest[:size:size]
	r.rest = r.rest[size:]
	return taken
}

func (r *reader) byte() byte {
	if !r.more() {
		r.fail(errDamaged)
		return 0
	}
	return r.take(1)[0]
}

func (r *reader) uint() uint32 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 || size > binary.MaxVarintLen32 || value > math.MaxUint32 {
		r.fail(errDamaged)
		return 0
	}
	r.take(uint32(size))
	return uint32(value)
}

// skipInt passes over a signed number.
func (r *reader) skipInt() {
	for b := r.byte(); b&lebMore != 0; {
		b = r.byte()
	}
}

// count reads a number of things, of which there may be at most limit.
func (r *reader) count(things string, limit uint32) uint32 {
	return r.limit(r.uint(), things, limit)
}

// limit returns a number of things, or fails and returns 0 if they are too many.
func (r *reader) limit(n uint32, things string, limit uint32) uint32 {
	if n > limit {
		r.failf("it has %d %s, and the limit is %d", n, things, limit)
		return 0
	}
	return n
}

// sized reads bytes that follow their length.
func (r *reader) sized() []byte { return r.take(r.uint()) }

func (r *reader) name() string {
	name := r.sized()
	if !utf8.Valid(name) {
		r.fail(errDamaged)
	}
	return string(name)
}

func (r *reader) valueType() byte {
	t := r.byte()
	if t < typeV128 || t > typeI32 {
		r.fail(unsupported("a reference type, or a block with parameters or several results"))
	}
	return t
}

func unsupported(feature string) error {
	return fmt.Errorf("it uses %s, which a benchmark may not", feature)
}

// writer builds a part of a module.
type writer []byte

func (w *writer) put(bytes ...byte) { *w = append(*w, bytes...) }

func (w *writer) uint(value uint32) { *w = binary.AppendUvarint(*w, uint64(value)) }

// op writes an instruction with one index.
func (w *writer) op(code byte, index uint32) {
	w.put(code)
	w.uint(index)
}

// constant writes an i32.const or i64.const of a value below 2^31.
func (w *writer) constant(code byte, value uint32) { w.signed(code, int64(value)) }

// signed writes an i32.const or i64.const of any value of its type.
func (w *writer) signed(code byte, value int64) {
	w.put(code)
	for ; value < -lebSign || value >= lebSign; value >>= 7 {
		w.put(byte(value) | lebMore)
	}
	w.put(byte(value) &^ lebMore)
}

func (w *writer) sized(bytes []byte) {
	w.uint(uint32(len(bytes)))
	w.put(bytes...)
}

func (w *writer) section(id byte, content []byte) {
	w.put(id)
	w.sized(content)
}
