// Package puzzle defines the work behind a claim and how it is checked.
//
// A host computes units 0 to score-1 of its [Job] and commits to their outputs
// with a [Tree]. Once the seed exists, [Pick] chooses the samples, the host
// opens them, keepers check the opening against the root with [Layout.Verify],
// and validators [Compute] the samples again.
package puzzle

import (
	"errors"
	"fmt"

	"kestrelgrid.example/assay/internal/support/canon"
)

const (
	// Samples is the number of a claim's units that are opened and checked.
	Samples = 128
	// OutputSize is the size in bytes of one unit's output.
	OutputSize = 16
	// ShortSize is how many of an output's first bytes the [Compact] layout
	// commits to and opens.
	ShortSize = 4
	// MaxScore is the largest number of units in a claim.
	MaxScore = 1 << 40
)

// The kinds of puzzle that a network can choose.
const (
	// KindChain is a chain of SHA-256 hashes. Cost is hashes a unit.
	KindChain = "sha256-chain"
	// KindArgon2id is memory-hard. Cost is KiB of memory a unit.
	KindArgon2id = "argon2id"
)

// Output is the result of one unit.
type Output = [OutputSize]byte

// Job ties work to one host, epoch, challenge and network.
type Job [32]byte

// Puzzle is a deterministic benchmark. It is safe for concurrent use.
type Puzzle interface {
	// Unit computes unit i of a job.
	Unit(job Job, i uint64) Output
}

// New returns the built-in puzzle of the given kind and cost. Package load also makes those of modules.
func New(kind string, cost uint32) (Puzzle, error) {
	if cost == 0 {
		return nil, errors.New("puzzle cost must be at least 1")
	}
	switch kind {
	case KindChain:
		return chain{steps: cost}, nil
	case KindArgon2id:
		return newArgon(cost)
	default:
		return nil, fmt.Errorf("unknown puzzle %q: use %q, %q or a WebAssembly module's file, whose name ends in .wasm", kind, KindChain, KindArgon2id)
	}
}

// NewJob returns the job of the host with the given public key.
func NewJob(network []byte, epoch uint64, challenge, host []byte) Job {
	return canon.New("job").Bytes(network).Uint(epoch).Bytes(challenge).SumAfter(host)
}
