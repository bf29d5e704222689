package puzzle

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/argon2"
)

const (
	// minArgonKiB is the least memory for which Argon2 is defined.
	minArgonKiB = 8
	// maxArgonKiB bounds what one sample makes a validator or keeper allocate.
	maxArgonKiB = 256 << 10
)

// argon is the memory-hard puzzle: Argon2id with one pass and one lane.
type argon struct{ memoryKiB uint32 }

func newArgon(cost uint32) (Puzzle, error) {
	if cost > maxArgonKiB {
		return nil, fmt.Errorf("%s cost %d is over the limit of %d KiB a unit", KindArgon2id, cost, maxArgonKiB)
	}
	return argon{memoryKiB: max(cost, minArgonKiB)}, nil
}

func (a argon) Unit(job Job, i uint64) Output {
	password := binary.BigEndian.AppendUint64(nil, i)
	return Output(argon2.IDKey(password, job[:], 1, a.memoryKiB, 1, OutputSize))
}
