package wasm

import (
	"context"

	"kestrelgrid.example/assay/puzzle"
)

// Slowed returns a copy of the module that stands for a costlier one in virtual time, with no trial yet.
// Each run of a unit first calls spend, and counts as so many steps.
func (m *Module) Slowed(steps uint64, spend func(ctx context.Context, compiled bool) error) *Module {
	slowed := &Module{hash: m.hash, mostSteps: m.mostSteps, uncompiled: m.uncompiled}
	for _, e := range m.engines {
		slowed.engines = append(slowed.engines, engine{e.name, func(ctx context.Context, unit puzzle.Unit, cost uint32) (Result, error) {
			if err := spend(ctx, e.name == compilerName); err != nil {
				return Result{}, err
			}
			result, err := e.run(ctx, unit, cost)
			result.Steps = steps
			return result, err
		}})
	}
	return slowed
}
