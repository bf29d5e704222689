package wasm

import (
	"context"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/trust"
)

// ConfirmEffort is roughly how many times as long as [Module.Run] it takes to [Module.Confirm] a unit.
// It is for sizing batches. The true figure depends on the module and the machine.
const ConfirmEffort = 16

// Puzzle returns the module at one cost. It is a [trust.Module].
func (m *Module) Puzzle(cost uint32) puzzle.Puzzle { return atCost{module: m, cost: cost} }

// way says which engines run a unit.
type way uint8

const (
	fastestThatCan way = iota
	fastestOnly
	twoEngines
)

type atCost struct {
	module *Module
	cost   uint32
	way    way
}

func (p atCost) Confirmed() puzzle.Batcher {
	p.way = twoEngines
	return p
}

func (p atCost) Fastest() puzzle.Batcher {
	if p.module.miss.Happened() {
		return nil
	}
	p.way = fastestOnly
	return p
}

func (p atCost) Trial() *trust.Trial {
	trial, found := p.module.trials.Load(p.cost)
	if !found {
		trial, _ = p.module.trials.LoadOrStore(p.cost, new(trust.Trial))
	}
	return trial.(*trust.Trial)
}

func (p atCost) Miss() *trust.Miss { return &p.module.miss }

func (p atCost) Hash() [32]byte { return p.module.hash }

func (p atCost) Cost() uint32 { return p.cost }

func (p atCost) Compiled() bool { return p.module.uncompiled == nil }

func (p atCost) run(ctx context.Context, unit puzzle.Unit) (Result, error) {
	switch p.way {
	case twoEngines:
		return p.module.Confirm(ctx, unit.Job, unit.Index, p.cost)
	case fastestOnly:
		return p.module.ask(ctx, p.module.engines[:1], unit, p.cost, 1)
	default:
		return p.module.Run(ctx, unit.Job, unit.Index, p.cost)
	}
}

// Unit panics if this machine cannot run the module. [puzzle.Compute] returns that as an error.
func (p atCost) Unit(job puzzle.Job, i uint64) puzzle.Output {
	result, err := p.run(context.Background(), puzzle.Unit{Job: job, Index: i})
	if err != nil {
		panic(err)
	}
	return result.Output
}

func (p atCost) Compute(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) error {
	for i, unit := range units {
		result, err := p.run(ctx, unit)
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
	effort := uint64(guess)
	if steps := p.module.lastSteps.Load(); steps > 0 {
		effort = hashesPerInstance + steps/stepsPerHash
	}
	if p.way == twoEngines {
		effort *= ConfirmEffort
	}
	return effort
}
