//go:build !purego

package puzzle

import "unsafe"

// format tells the assembly how to read records that lie end to end as padded
// blocks of SHA-256.
type format struct {
	size     uintptr // from one record to the next
	quarters [4]quarter
}

// quarter makes four words of a block from 16 bytes of a record.
type quarter struct {
	offset  uintptr
	order   [16]byte  // which of the bytes goes to each place, or none
	padding [4]uint32 // bits to set: a one after the message, and its length in bits
}

// none in an order gives a zero byte.
const none = 0x80

var (
	bigEndian = [16]byte{3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12}
	noBytes   = [16]byte{none, none, none, none, none, none, none, none, none, none, none, none, none, none, none, none}
)

// unitFormat reads a Unit as the first message of its chain: the job, then the
// index, which is little-endian in memory.
var unitFormat = format{size: unsafe.Sizeof(Unit{}), quarters: [4]quarter{
	{offset: 0, order: bigEndian},
	{offset: 16, order: bigEndian},
	{
		offset:  unsafe.Offsetof(Unit{}.Index) - 8,
		order:   [16]byte{12, 13, 14, 15, 8, 9, 10, 11, none, none, none, none, none, none, none, none},
		padding: [4]uint32{2: 1 << 31},
	},
	{order: noBytes, padding: [4]uint32{3: 40 * 8}},
}}

// messageFormat reads a message. Its last 7 bytes are read with the 9 before them.
var messageFormat = format{size: unsafe.Sizeof(message{}), quarters: [4]quarter{
	{offset: 0, order: bigEndian},
	{offset: 16, order: bigEndian},
	{offset: 32, order: bigEndian},
	{
		offset:  unsafe.Sizeof(message{}) - 16,
		order:   [16]byte{12, 11, 10, 9, none, 15, 14, 13, none, none, none, none, none, none, none, none},
		padding: [4]uint32{1: 1 << 7, 3: 55 * 8},
	},
}}

// hashes holds the two halves of each lane's SHA-256.
type hashes struct{ first, second [Lanes]Output }

// hashesFormat reads hashes, so that a chain can go on from them.
var hashesFormat = format{size: OutputSize, quarters: [4]quarter{
	{offset: 0, order: bigEndian},
	{offset: unsafe.Offsetof(hashes{}.second), order: bigEndian},
	{order: noBytes, padding: [4]uint32{0: 1 << 31}},
	{order: noBytes, padding: [4]uint32{3: 32 * 8}},
}}

// fillLanes returns records, or a copy with zeros added if there are too few.
// It is inlined, which keeps the copy on the stack.
func fillLanes[Record any](records []Record) *[Lanes]Record {
	if len(records) == Lanes {
		return (*[Lanes]Record)(records)
	}
	var padded [Lanes]Record
	copy(padded[:], records)
	return &padded
}
