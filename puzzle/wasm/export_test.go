package wasm

import (
	"context"
	"slices"

	"kestrelgrid.example/assay/puzzle"
)

// The places of a module's engines.
const (
	Compiler = iota
	Interpreter
	WazeroInterpreter
	Engines
)

// With returns the module with only some of its engines.
func (m *Module) With(places ...int) *Module {
	some := &Module{hash: m.hash, mostSteps: m.mostSteps}
	for _, place := range places {
		some.engines = append(some.engines, m.engines[place])
	}
	return some
}

// Spoilt returns the module with a bug in one engine, which changes each of that engine's outputs.
func (m *Module) Spoilt(place int, spoil func(*puzzle.Output)) *Module {
	spoilt := &Module{hash: m.hash, engines: slices.Clone(m.engines)}
	spoilt.engines[place].run = func(ctx context.Context, unit puzzle.Unit, cost uint32) (Result, error) {
		result, err := m.engines[place].run(ctx, unit, cost)
		spoil(&result.Output)
		return result, err
	}
	return spoilt
}
