package wasm

import (
	"context"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/puzzle"
)

// TryUnit is [Module.Run] for whoever is choosing a benchmark. It is an error if
// the unit fails, or takes far too long on this machine.
func (m *Module) TryUnit(ctx context.Context, job puzzle.Job, index uint64, cost uint32) (Result, error) {
	var result Result
	err := puzzle.WithinLimit(ctx, func(ctx context.Context) (err error) {
		result, err = m.Run(ctx, job, index, cost)
		return err
	})
	return m.judge(index, cost, result, err)
}

// TryConfirmed is [Module.TryUnit] with [Module.Confirm]. It is an error too if any engine gives another output.
func (m *Module) TryConfirmed(ctx context.Context, job puzzle.Job, index uint64, cost uint32) (Result, error) {
	var result Result
	err := puzzle.ConfirmWithinLimit(ctx, m.Puzzle(cost), puzzle.Unit{Job: job, Index: index}, func(ctx context.Context) (err error) {
		result, err = m.Confirm(ctx, job, index, cost)
		return err
	})
	return m.judge(index, cost, result, err)
}

func (m *Module) judge(index uint64, cost uint32, result Result, err error) (Result, error) {
	switch {
	case errors.Is(err, puzzle.ErrSlow):
		return result, fmt.Errorf("unit %d takes over %v at cost %d, and should take under a second", index, puzzle.UnitLimit, cost)
	case err != nil:
		return result, err
	case result.Outvoted != "":
		return result, fmt.Errorf("%s gets unit %d wrong on this processor, so hosts that have one would lose their claims: build the module with other options",
			result.Outvoted, index)
	case result.Failure != nil:
		return result, m.failureAt(index, cost, result.Failure)
	case puzzle.Failed(result.Output[:]):
		return result, fmt.Errorf("the output of unit %d begins with 4 zero bytes, which mark a unit that failed and earn nothing", index)
	}
	return result, nil
}

// trialIndexes are the units that Try runs: the first few, and some that differ from them only in a high bit.
var trialIndexes = []uint64{0, 1, 2, 3, 1 << 8, 1 << 16, 1 << 24, 1 << 32, puzzle.MaxScore - 1}

// Try runs a few units at a cost, and reports the first sign that the module is
// no use as a benchmark: a unit that fails, or an output that a host could copy
// from another unit or another job.
func (m *Module) Try(ctx context.Context, cost uint32) error {
	job := puzzle.Job(m.hash)
	seen := map[[puzzle.ShortSize]byte]bool{}
	isNew := func(job puzzle.Job, index uint64, otherwise string) error {
		result, err := m.TryConfirmed(ctx, job, index, cost)
		if err != nil {
			return err
		}
		short := [puzzle.ShortSize]byte(result.Output[:])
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
