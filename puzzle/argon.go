package puzzle

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"runtime/metrics"

	"golang.org/x/crypto/argon2"
)

const (
	// minArgonKiB is the least memory for which Argon2 is defined.
	minArgonKiB = 8
	// maxArgonKiB bounds what one sample makes a validator or keeper allocate.
	maxArgonKiB = 256 << 10
	// From largeArgonKiB on, a unit takes far longer than a collection.
	largeArgonKiB = 32 << 10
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
	output := Output(argon2.IDKey(password, job[:], 1, a.memoryKiB, 1, OutputSize))
	if a.memoryKiB >= largeArgonKiB {
		collectIfCheap(uint64(a.memoryKiB) << 10)
	}
	return output
}

// collectIfCheap frees a unit's memory for the next one, as the library cannot be given any to use again. Left to itself,
// Go would let several units' worth gather. It does nothing in a process whose other data would take long to go through.
func collectIfCheap(garbageBytes uint64) {
	const garbagePerScanned = 8
	scanned := []metrics.Sample{{Name: "/gc/scan/total:bytes"}}
	metrics.Read(scanned)
	if scanned[0].Value.Uint64() <= garbageBytes/garbagePerScanned {
		runtime.GC()
	}
}
