package wasm

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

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
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	seen, tries, cores := map[[puzzle.ShortSize]byte]bool{}, m.tries(), runtime.GOMAXPROCS(0)
	// They run on all cores, and are judged in order.
	for some := range slices.Chunk(tries, cores) {
		results := make([]func() (Result, error), len(some))
		for i, try := range some {
			results[i] = sync.OnceValues(func() (Result, error) { return m.TryConfirmed(ctx, try.Job, try.Index, cost) })
			running.Go(func() { _, _ = results[i]() })
		}
		for i, try := range some {
			result, err := results[i]()
			if err != nil {
				return err
			}
			short := [puzzle.ShortSize]byte(result.Output[:])
			if seen[short] {
				return errors.New(try.ifSeen)
			}
			seen[short] = true
		}
	}
	return nil
}

// try is a unit, and what is wrong with the module if an earlier one had its output.
type try struct {
	puzzle.Unit
	ifSeen string
}

func (m *Module) tries() (tries []try) {
	const advice = ", so a host could copy its work: the first 4 bytes of the output must depend on all of "
	job := puzzle.Job(m.hash)
	for _, index := range trialIndexes {
		tries = append(tries, try{puzzle.Unit{Job: job, Index: index}, fmt.Sprintf("unit %d has the output of an earlier unit%sthe unit's number", index, advice)})
	}
	const wordSize = 8
	for word := range len(job) / wordSize {
		other := job
		other[word*wordSize+wordSize-1]++
		tries = append(tries, try{puzzle.Unit{Job: other}, fmt.Sprintf("two jobs that differ in word %d have the same output%sthe job", word, advice)})
	}
	return tries
}
