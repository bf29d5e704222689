package wasm

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// Why a unit fails.
var (
	ErrTrap    = errors.New("it trapped")
	ErrSteps   = errors.New("it ran too long")
	ErrStack   = errors.New("its calls went too deep")
	ErrAddress = errors.New("it returned an address outside its memory")
)

// Result is what came of one unit. All but the wording of Failure, and Outvoted, is the same on every machine.
type Result struct {
	Output puzzle.Output
	// Failure is why the unit failed, or nil. A unit that fails has zeros as its output.
	Failure error
	// Steps and Memory are what the unit used, the latter in bytes.
	Steps  uint64
	Memory uint32
	// Outvoted names an engine that gave another output than the two that confirmed this one. It has a bug.
	Outvoted string
}

// engine is one way of running a module.
type engine struct {
	name string
	run  runFunc
}

// The names of the engines.
const (
	compilerName    = "the compiler"
	interpreterName = "the interpreter"
	lastResortName  = "wazero's interpreter"
)

// startingWith returns some engines with one of them moved to the front, if it is there.
func startingWith(name string, engines []engine) []engine {
	i := slices.IndexFunc(engines, func(e engine) bool { return e.name == name })
	if i < 0 {
		return engines
	}
	return slices.Concat(engines[i:i+1], engines[:i], engines[i+1:])
}

// runFunc computes one unit. An error says nothing about the unit.
type runFunc func(ctx context.Context, unit puzzle.Unit, cost uint32) (Result, error)

func argumentsOf(unit puzzle.Unit, cost uint32) []uint64 {
	word := binary.LittleEndian.Uint64
	return []uint64{word(unit.Job[0:]), word(unit.Job[8:]), word(unit.Job[16:]), word(unit.Job[24:]), unit.Index, uint64(cost)}
}

// Run computes one unit, in the fastest engine that can. An error means that ctx
// ended or that this machine failed, and says nothing about the unit.
func (m *Module) Run(ctx context.Context, job puzzle.Job, index uint64, cost uint32) (Result, error) {
	return m.ask(ctx, m.engines, puzzle.Unit{Job: job, Index: index}, cost, 1)
}

// Confirm is [Module.Run] for an output on which a bond rests. Two engines must give it, and a third
// is asked if the first two differ. It takes about [ConfirmEffort] times as long.
func (m *Module) Confirm(ctx context.Context, job puzzle.Job, index uint64, cost uint32) (Result, error) {
	engines := startingWith(interpreterName, m.engines)
	return m.ask(ctx, engines, puzzle.Unit{Job: job, Index: index}, cost, 2) // guard: second-opinion
}

// opinion is what one engine has made of a unit.
type opinion struct {
	engine string
	output puzzle.Output
}

// ask runs a unit in one engine after another, until enough have given the same output.
func (m *Module) ask(ctx context.Context, engines []engine, unit puzzle.Unit, cost uint32, enough int) (Result, error) {
	var opinions []opinion
	var problems []string
	for len(engines) > 0 {
		e := engines[0]
		engines = engines[1:]
		result, err := e.run(ctx, unit, cost) // guard: engine-result
		if err != nil && ctx.Err() != nil {
			return Result{}, err
		}
		if err != nil {
			why, _, _ := strings.Cut(err.Error(), "\n")
			problems = append(problems, fmt.Sprintf("%s: %s", e.name, why))
			continue
		}
		tooDeep := errors.Is(result.Failure, ErrStack)
		if name := m.goesDeep.Load(); tooDeep && name != nil {
			engines = startingWith(*name, engines)
		}
		opinions = append(opinions, opinion{e.name, result.Output})
		others := slices.DeleteFunc(slices.Clone(opinions), func(o opinion) bool { return o.output == result.Output })
		if len(opinions)-len(others) < enough {
			continue
		}
		if tooDeep && enough > 1 {
			m.goesDeep.Store(new(e.name))
		}
		if len(others) > 0 {
			result.Outvoted = others[0].engine
		}
		if result.Outvoted == m.engines[0].name {
			m.miss.Note(unit)
		}
		m.note(unit.Index, cost, result)
		return result, nil
	}
	for _, o := range opinions {
		problems = append(problems, fmt.Sprintf("%s gives %x", o.engine, o.output))
	}
	return Result{}, fmt.Errorf("unit %d has no result on this machine: %s", unit.Index, strings.Join(problems, "; "))
}

func (m *Module) note(index uint64, cost uint32, result Result) {
	m.lastSteps.Store(result.Steps)
	if result.Failure != nil {
		failure := m.failureAt(index, cost, result.Failure)
		m.lastFailure.Store(&failure)
		m.failures.Add(1)
	}
}

func (m *Module) failureAt(index uint64, cost uint32, failure error) error {
	if errors.Is(failure, ErrSteps) {
		failure = fmt.Errorf("%w: more than %d steps", failure, m.mostSteps)
		if m.mostSteps < MaxLongSteps {
			failure = fmt.Errorf("%w. A function that is exported as %q has %d", failure, meter.ExportLongUnit, uint64(MaxLongSteps))
		}
	}
	return fmt.Errorf("unit %d fails at cost %d: %w", index, cost, failure)
}
