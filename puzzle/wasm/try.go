package wasm

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"kestrelgrid.example/assay/puzzle"
)

// trialIndexes are the units that Try runs: the first few, and some that differ from them only in a high bit.
var trialIndexes = []uint64{0, 1, 2, 3, 1 << 8, 1 << 16, 1 << 24, 1 << 32, puzzle.MaxScore - 1}

// Try runs a few units at a cost, and reports the first sign that the module is
// no use as a benchmark: a unit that fails, or an output that a host could copy
// from another unit or another job. Its answer is the same on every machine.
func (m *Module) Try(ctx context.Context, cost uint32) error {
	var job puzzle.Job
	rand.NewChaCha8(m.hash).Read(job[:])
	seen := map[[puzzle.ShortSize]byte]bool{}
	isNew := func(job puzzle.Job, index uint64, otherwise string) error {
		result, err := m.Run(ctx, job, index, cost)
		if err != nil {
			return err
		}
		if result.Failure != nil {
			return fmt.Errorf("unit %d fails at cost %d: %w", index, cost, result.Failure)
		}
		short := [puzzle.ShortSize]byte(result.Output[:])
		if puzzle.Failed(short[:]) {
			return fmt.Errorf("the output of unit %d begins with 4 zero bytes, which mark a unit that failed and earn nothing", index)
		}
		if seen[short] {
			return errors.New(otherwise)
		}
		seen[short] = true
		return nil
	}
	const advice = ", so a host could copy its work: the first 4 bytes of the output must depend on all of "
	for _, index := range trialIndexes {
		err := isNew(job, index, fmt.Sprintf("unit %d has the output of an earlier unit%sthe unit's number", index, advice))
		if err != nil {
			return err
		}
	}
	const wordSize = 8
	for word := range len(job) / wordSize {
		other := job
		other[word*wordSize+wordSize-1]++
		err := isNew(other, 0, fmt.Sprintf("two jobs that differ in word %d have the same output%sthe job", word, advice))
		if err != nil {
			return err
		}
	}
	return nil
}
