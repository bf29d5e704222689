package puzzle

import (
	"crypto/sha256"
	"encoding/binary"
)

// chain is the SHA-256 puzzle. Every input fits one block, so a unit costs
// exactly steps runs of the compression function.
type chain struct{ steps uint32 }

func (c chain) Unit(job Job, i uint64) Output {
	var start [len(job) + 8]byte
	copy(start[:], job[:])
	binary.BigEndian.PutUint64(start[len(job):], i)
	link := sha256.Sum256(start[:])
	for range c.steps - 1 {
		link = sha256.Sum256(link[:])
	}
	return Output(link[:OutputSize])
}
