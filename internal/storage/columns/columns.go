// Package columns packs a block of rows, whose values are mostly Protocol Buffers, into few bytes.
//
// It needs no schema, so it carries any field, and any value that is no message at all. The values of one field go in
// one column, where they are alike and compress well. A host's key becomes its place in a list that the file has once.
//
// A packed block is the number of rows, their size, the size of the columns, and the columns under DEFLATE. Each column
// follows its length, and they stand in the order in which the rows first use them. All numbers are varints.
// Stored files depend on every detail, and journal/packed-epochs.md has the reasons.
package columns

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sort"
)

// Row is a key and its value.
type Row struct {
	Key, Value []byte
}

// KeySize is the length of a host's key.
const KeySize = 32

// These bound what a forged block can cost its reader.
const (
	// MaxBytes is the most that a block's rows, or its columns, may take.
	MaxBytes  = 128 << 20
	maxDepth  = 12
	maxFields = 1024
)

// ErrMalformed means that Pack did not write a block.
var ErrMalformed = errors.New("its columns are malformed")

// Keys are hosts' keys in ascending order, end to end.
type Keys []byte

// Len returns how many keys there are.
func (k Keys) Len() int { return len(k) / KeySize }

// At returns the key in a place.
func (k Keys) At(place int) []byte { return k[place*KeySize:][:KeySize:KeySize] }

// Read is part of KeyReader.
func (k Keys) Read(place uint64) ([]byte, error) {
	if place >= uint64(k.Len()) {
		return nil, ErrMalformed
	}
	return k.At(int(place)), nil
}

// Precedes is part of KeyReader.
func (k Keys) Precedes(place uint64, other []byte) bool {
	key, err := k.Read(place)
	return err == nil && bytes.Compare(key, other) < 0
}

// Find returns the place of a key.
func (k Keys) Find(key []byte) (place int, found bool) {
	if len(key) != KeySize {
		return 0, false
	}
	start := binary.BigEndian.Uint64(key)
	place = sort.Search(k.Len(), func(place int) bool {
		other := binary.BigEndian.Uint64(k[place*KeySize:])
		return other > start || other == start && bytes.Compare(k.At(place), key) >= 0
	})
	return place, place < k.Len() && bytes.Equal(k.At(place), key)
}

// A form says how some bytes are stored.
const (
	formLiteral = iota // a length, and that much data
	formKey            // the place of a host's key
	formRepeat         // which of the block's long literals has the same bytes
	formMessage        // the tag and value of each field, and then the tag 0
)

// longLiteral is the length from which a literal can be repeated.
const longLiteral = 32

// A role is what one of a field's columns holds.
type role int

const (
	roleNumbers role = iota // varints, or the lengths of literals
	roleForms
	rolePlaces
	roleRepeats
	roleTags
	roleData
	roles
)

// A column of numbers starts with one of these.
const (
	numbersWhole = iota
	numbersAsSteps
)

// field has the columns of one field of one kind of message.
type field[C any] struct {
	tag     uint64
	columns [roles]*C
	inner   []*field[C]
	// last is where in inner the previous search ended. Fields mostly come in the same order.
	last int
}

// child returns the inner field with a tag, and counts it if it is new.
func (f *field[C]) child(tag uint64, count *int) *field[C] {
	for range f.inner {
		if f.last++; f.last >= len(f.inner) {
			f.last = 0
		}
		if f.inner[f.last].tag == tag {
			return f.inner[f.last]
		}
	}
	*count++
	f.inner = append(f.inner, &field[C]{tag: tag})
	f.last = len(f.inner) - 1
	return f.inner[f.last]
}

// rowFields has the columns of a block. A row's key is stored as its first byte, the host's key that may follow
// that, and the rest. Of the rest, what it shares with that of the row before is only counted.
type rowFields[C any] struct {
	section, host, shared, rest, value field[C]
	// count is how many inner fields these have, at any depth.
	count int
}
