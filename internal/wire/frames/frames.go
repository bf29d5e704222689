// Package frames carries calls over one TLS connection, at a fraction of the cost of HTTP/2.
// Both ends choose it by ALPN. docs/api.md states the format, and journal/frames.md what it gains.
package frames

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
)

// Protocol is the name by which ALPN knows frames.
const Protocol = "assay-frames/1"

// Kind says what a frame is for.
type Kind byte

// A client sends the first three kinds, and a server the others.
const (
	// Call has a procedure's path and its request.
	Call Kind = iota + 1
	// Cancel says that the client no longer waits for a call.
	Cancel
	// Ping asks for an Alive.
	Ping
	// Answer has a call's response, and Refusal its refusal.
	Answer
	Refusal
	// Alive says only that the server is reading.
	Alive
	// Part has one message of a stream. An empty Answer or a Refusal ends that.
	Part
)

// Unanswered is the number of a note's call that wants no answer.
const Unanswered = 0

const (
	// A frame starts with its kind, the length of its path, its call's number and the length of its body.
	pathLengthAt, callAt, sizeAt, headerSize = 1, 2, 6, 10
	// largestPooled is the most that a buffer may hold and still be used again.
	largestPooled = 32 << 10
)

// Header is all of a frame but its body.
type Header struct {
	Kind Kind
	// Call is the client's number for the call.
	Call uint32
	Path string
	// Size is the length of the body.
	Size int64
}

// Buffer holds frames or a body. Buffers are pooled, so a connection that is quiet has none.
type Buffer struct{ Bytes []byte }

var buffers = sync.Pool{New: func() any { return new(Buffer) }}

// NewBuffer returns a buffer of the given length, with any content.
func NewBuffer(size int64) *Buffer {
	b := buffers.Get().(*Buffer)
	b.Bytes = slices.Grow(b.Bytes[:0], int(size))[:size]
	return b
}

// Release ends the use of a buffer.
func (b *Buffer) Release() {
	if cap(b.Bytes) <= largestPooled {
		buffers.Put(b)
	}
}

// Encode returns a frame. Its body may be nil.
func Encode(kind Kind, call uint32, path string, body proto.Message) (*Buffer, error) {
	size := proto.Size(body)
	if len(path) > math.MaxUint8 || int64(size) > math.MaxUint32 {
		return nil, fmt.Errorf("no frame holds a path of %d bytes and a body of %d", len(path), size)
	}
	b := begin(kind, call, path, size)
	var err error
	b.Bytes, err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(b.Bytes, body)
	return b, err
}

// Wrap is Encode for a body that is encoded already. It and the path must fit a frame.
func Wrap(kind Kind, call uint32, path string, body []byte) *Buffer {
	b := begin(kind, call, path, len(body))
	b.Bytes = append(b.Bytes, body...)
	return b
}

// begin returns all of a frame but its body, for which it has room.
func begin(kind Kind, call uint32, path string, size int) *Buffer {
	b := NewBuffer(int64(headerSize + len(path) + size))
	b.Bytes[0], b.Bytes[pathLengthAt] = byte(kind), byte(len(path))
	binary.BigEndian.PutUint32(b.Bytes[callAt:], call)
	binary.BigEndian.PutUint32(b.Bytes[sizeAt:], uint32(size))
	b.Bytes = append(b.Bytes[:headerSize], path...)
	return b
}

// Signal returns a frame that has neither path nor body.
func Signal(kind Kind, call uint32) *Buffer { return Wrap(kind, call, "", nil) }

// Reader reads frames. It has no buffer, since TLS has one.
type Reader struct {
	From    io.Reader
	scratch [math.MaxUint8]byte
}

// Next reads a header. The caller must read or skip the body before the next.
func (r *Reader) Next() (Header, error) {
	fixed := r.scratch[:headerSize]
	if _, err := io.ReadFull(r.From, fixed); err != nil {
		return Header{}, err
	}
	h := Header{Kind: Kind(fixed[0]), Call: binary.BigEndian.Uint32(fixed[callAt:]), Size: int64(binary.BigEndian.Uint32(fixed[sizeAt:]))}
	path := r.scratch[:fixed[pathLengthAt]]
	_, err := io.ReadFull(r.From, path)
	h.Path = string(path)
	return h, err
}

// Body reads a body, whose size the caller has checked.
func (r *Reader) Body(h Header) (*Buffer, error) {
	body := NewBuffer(h.Size)
	_, err := io.ReadFull(r.From, body.Bytes)
	return body, err
}

// Skip drops a body.
func (r *Reader) Skip(h Header) error {
	_, err := io.CopyN(io.Discard, r.From, h.Size)
	return err
}
