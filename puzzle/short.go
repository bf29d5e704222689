package puzzle

import (
	"crypto/sha256"
	"encoding/binary"
)

// MostShort is the length of the longest message that fits two blocks of SHA-256.
const MostShort = 2*sha256.BlockSize - paddingSize

// paddingSize is the least that SHA-256 adds to a message: a byte with a one bit, and the length.
const paddingSize = 1 + 8

// Short is a message of up to MostShort bytes.
type Short struct {
	// Bytes must be zero from Len+4 on. The four before may hold anything.
	Bytes [2 * sha256.BlockSize]byte
	Len   uint8
}

// HashShort is HashBlocks for messages of any lengths. It overwrites what follows each message in its Bytes.
func HashShort(messages []Short, sums [][16]byte) {
	const step = 256
	for first := 0; first < len(messages); first += step {
		end := min(first+step, len(messages))
		// Those of one block and those of two are listed with no branch, since they come in any order.
		var lists [2][step]uint8
		var counts [2]int
		for i := range messages[first:end] {
			extra := messages[first+i].pad()
			lists[extra][counts[extra]] = uint8(i)
			counts[extra]++
		}
		for extra := range lists {
			hashPadded(messages[first:end], sums[first:end], lists[extra][:counts[extra]], 1+extra)
		}
	}
}

// pad returns how many blocks the message has beyond its first.
func (m *Short) pad() (extra int) {
	extra = (int(m.Len) + paddingSize - 1) / sha256.BlockSize
	binary.BigEndian.PutUint32(m.Bytes[m.Len:], 1<<31)
	binary.BigEndian.PutUint16(m.Bytes[(1+extra)*sha256.BlockSize-2:], 8*uint16(m.Len))
	return extra
}

// hashListed hashes the listed messages without the processor's help.
func hashListed(messages []Short, sums [][16]byte, list []uint8) {
	for _, i := range list {
		sum := sha256.Sum256(messages[i].Bytes[:messages[i].Len])
		sums[i] = [16]byte(sum[:])
	}
}
