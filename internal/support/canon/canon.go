// Package canon hashes a tagged sequence of fields so that no two different
// sequences share an input. Every hash and signature in the protocol, apart
// from the puzzle's inner loop and Merkle nodes, goes through it.
package canon

import (
	"crypto/sha256"
	"encoding/binary"
)

// prefix carries the version of every hashed and signed format.
const prefix = "assay/1/"

// Frame is a sequence of fields under one tag. Like a slice under append,
// each method returns the extended frame and the receiver must not be reused.
type Frame []byte

// New starts a frame whose first field is the versioned tag.
func New(tag string) Frame {
	return make(Frame, 0, 256).start(tag)
}

// start is apart from New so that New is inlined, and the frame stays on its caller's stack.
//
//go:noinline
func (f Frame) start(tag string) Frame {
	f = binary.BigEndian.AppendUint32(f, uint32(len(prefix)+len(tag)))
	return append(append(f, prefix...), tag...)
}

// Uint adds an integer as 8 big-endian bytes.
func (f Frame) Uint(v uint64) Frame {
	return binary.BigEndian.AppendUint64(f, v)
}

// Bytes adds a length of 4 big-endian bytes, then b.
func (f Frame) Bytes(b []byte) Frame {
	return field(f, b)
}

// Text adds the UTF-8 bytes of s, framed as Bytes frames them.
func (f Frame) Text(s string) Frame {
	return field(f, s)
}

// Sum returns the SHA-256 of the frame.
func (f Frame) Sum() []byte {
	sum := sha256.Sum256(f)
	return sum[:]
}

// SumAfter returns what Bytes(last).Sum() does, without copying last.
func (f Frame) SumAfter(last []byte) (sum [sha256.Size]byte) {
	h := sha256.New()
	h.Write(binary.BigEndian.AppendUint32(f, uint32(len(last))))
	h.Write(last)
	h.Sum(sum[:0])
	return sum
}

func field[T string | []byte](f Frame, v T) Frame {
	return append(binary.BigEndian.AppendUint32(f, uint32(len(v))), v...)
}
