//go:build !purego

package puzzle

import "unsafe"

// reading says how 16 bytes of a record become four words of a block.
type reading struct {
	order   [16]byte // which byte goes to each place, or none
	padding [4]uint32
}

// none in an order gives a zero byte.
const none = 0x80

var (
	bigEndian = reading{order: [16]byte{3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12}}
	// unitEnd reads the last 16 bytes of a Unit: its index, then SHA-256's one bit.
	unitEnd = reading{
		order:   [16]byte{12, 13, 14, 15, 8, 9, 10, 11, none, none, none, none, none, none, none, none},
		padding: [4]uint32{2: 1 << 31},
	}
	// unitPadding reads nothing, and gives the length of a chain's first message.
	unitPadding = reading{
		order:   [16]byte{none, none, none, none, none, none, none, none, none, none, none, none, none, none, none, none},
		padding: [4]uint32{3: unitBits},
	}
	// messageEnd reads the last 16 bytes of a message: 7 new ones, then the padding.
	messageEnd = reading{
		order:   [16]byte{12, 11, 10, 9, none, 15, 14, 13, none, none, none, none, none, none, none, none},
		padding: [4]uint32{1: 1 << 7, 3: messageBits},
	}
)

// loadUnits fills b with the first block of each unit's chain.
func (b *block) loadUnits(units *[Lanes]Unit) {
	const size = unsafe.Sizeof(Unit{})
	job := &units[0].Job
	loadWords(&b[0], &job[0], size, &bigEndian)
	loadWords(&b[4], &job[16], size, &bigEndian)
	loadWords(&b[8], &job[size-16], size, &unitEnd)
	loadWords(&b[12], &job[0], size, &unitPadding)
}

// loadMessages fills b with the block of each message.
func (b *block) loadMessages(messages *[Lanes]message) {
	const size = unsafe.Sizeof(message{})
	m := &messages[0]
	loadWords(&b[0], &m[0], size, &bigEndian)
	loadWords(&b[4], &m[16], size, &bigEndian)
	loadWords(&b[8], &m[32], size, &bigEndian)
	loadWords(&b[12], &m[size-16], size, &messageEnd)
}

// loadWords reads 16 bytes from each of Lanes records into words and the three
// rows of the block after it.
//
//go:noescape
func loadWords(words *[Lanes]uint32, first *byte, recordSize uintptr, r *reading)

// storeSums writes the first four words of each lane, in the order that r gives.
//
//go:noescape
func storeSums(sums *[Lanes]Output, b *block, r *reading)
