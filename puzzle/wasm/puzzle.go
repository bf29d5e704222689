package wasm

import (
	"context"

	"kestrelgrid.example/assay/puzzle"
)

// Puzzle returns the module at one cost. It is a [puzzle.Batcher].
func (m *Module) Puzzle(cost uint32) puzzle.Puzzle { return atCost{m, cost} }

type atCost struct {
	module *Module
	cost   uint32
}

// Unit panics if this machine cannot run the module. [puzzle.Compute] returns that as an error.
func (p atCost) Unit(job puzzle.Job, i uint64) puzzle.Output {
	result, err := p.module.Run(context.Background(), job, i, p.cost)
	if err != nil {
		panic(err)
	}
	return result.Output
}

func (p atCost) Compute(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) error {
	for i, unit := range units {
		result, err := p.module.Run(ctx, unit.Job, unit.Index, p.cost)
		if err != nil {
			return err
		}
		outputs[i] = result.Output
	}
	return nil
}

// Effort goes by the last unit that was run. Before any, it guesses a few milliseconds.
func (p atCost) Effort() uint64 {
	const stepsPerHash, hashesPerInstance, guess = 128, 256, 1 << 16
	steps := p.module.lastSteps.Load()
	if steps == 0 {
		return guess
	}
	return hashesPerInstance + steps/stepsPerHash
}
