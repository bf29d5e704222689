// Package wasm runs a market's own benchmark, a WebAssembly module, as a [puzzle.Puzzle].
//
// A module imports nothing, so it has no files, network, clock or randomness.
// It exports its memory, and a function that returns the address of a unit's output:
//
//	unit(job0, job1, job2, job3, index: i64, cost: i32) -> i32
//
// Each unit runs in a fresh instance, with its steps, stack and memory counted
// in the same way on every machine. A unit that traps or passes a limit fails
// everywhere alike, and its output is then zeros. So every unit of every module
// has exactly one right output, and no clock has a say in it.
//
// An optimising compiler has bugs, so an output on which a bond rests must come from two engines: see [Module.Confirm].
//
// docs/benchmarks.md is for authors, and docs/protocol-modules.md has the exact rules.
package wasm

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tetratelabs/wazero"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

const (
	// MaxSize is the size in bytes of the largest module.
	MaxSize = puzzle.MaxModuleSize
	// MaxSteps is the most steps that a unit may take. A step is about one instruction.
	MaxSteps = meter.MaxSteps
	// MaxLongSteps takes its place in a module that exports its function as long_unit.
	MaxLongSteps = meter.MaxLongSteps
	// MaxMemory is the most bytes of memory that a unit may have.
	MaxMemory = meter.MaxPages * meter.PageSize
)

// Module is a benchmark that is ready to run. It is safe for concurrent use,
// and the garbage collector frees all that it holds.
type Module struct {
	hash      [sha256.Size]byte
	mostSteps uint64
	// engines has the fastest first.
	engines    []engine
	uncompiled error

	// miss is set once two engines have contradicted the fastest.
	miss trust.Miss
	// trials has a *trust.Trial for each cost.
	trials sync.Map

	failures    atomic.Uint64
	lastFailure atomic.Pointer[error]
	// lastSteps is the steps of the unit that ended last.
	lastSteps atomic.Uint64
	// goesDeep names the engine that last confirmed a unit whose calls went too deep. With large frames,
	// the compiler would slowly fill a stack of its own and have no result.
	goesDeep atomic.Pointer[string]
}

// Load checks and compiles a module, and runs none of its code. Whether it is refused
// depends on its bytes alone, and the error then says what its author must change.
func Load(ctx context.Context, binary []byte) (*Module, error) {
	parsed, err := parse(binary)
	if err != nil {
		return nil, refused(err)
	}
	if err := validate(ctx, parsed.Plain()); err != nil {
		return nil, invalid(err)
	}
	interpreter, err := newInterpreter(parsed)
	if err != nil {
		return nil, fmt.Errorf("prepare the module for the interpreter: %w", err)
	}
	m, metered := &Module{hash: sha256.Sum256(binary), mostSteps: parsed.MostSteps()}, parsed.Metered()
	if compiler, err := newCompiler(ctx, parsed.Tuned(), m.mostSteps); err == nil {
		m.engines = append(m.engines, engine{compilerName, compiler})
	} else {
		m.uncompiled = fmt.Errorf("the module cannot be compiled here: %w", err)
	}
	lastResort := onDemand(func() (runFunc, error) {
		return newWazero(context.Background(), wazero.NewRuntimeConfigInterpreter(), metered, m.mostSteps)
	})
	m.engines = append(m.engines, engine{interpreterName, interpreter}, engine{lastResortName, lastResort})
	return m, nil
}

// Admit refuses a module that no network should take from now on: it would take too long to compile, or is invalid
// in a way that wazero overlooks and other runtimes do not. [Load] refuses neither, since a network may store one already.
func Admit(binary []byte) error {
	parsed, err := parse(binary)
	if err == nil {
		err = parsed.CheckEffort()
	}
	if err != nil {
		return refused(err)
	}
	strict, err := parsed.Strict()
	if err == nil {
		err = validate(context.Background(), strict)
	}
	if err != nil {
		return invalid(err)
	}
	return nil
}

func invalid(why error) error { return refused(fmt.Errorf("it is not valid WebAssembly: %w", why)) }

func parse(binary []byte) (*meter.Module, error) {
	if len(binary) > MaxSize {
		return nil, fmt.Errorf("it is too large: the limit is %d bytes", MaxSize)
	}
	return meter.Parse(binary)
}

func refused(why error) error { return fmt.Errorf("the module is refused: %w", why) }

// onDemand returns an engine that is made when it first runs a unit.
func onDemand(prepare func() (runFunc, error)) runFunc {
	prepare = sync.OnceValues(prepare)
	return func(ctx context.Context, unit puzzle.Unit, cost uint32) (Result, error) {
		run, err := prepare()
		if err != nil {
			return Result{}, err
		}
		return run(ctx, unit, cost)
	}
}

// recoverInto turns a panic in an engine into an error, so that no module can stop the process that loads it.
func recoverInto(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the engine stopped: %v", cause)
	}
}

// Uncompiled returns why this machine has no compiled code for the module, or nil if it has.
// Without it units give the same outputs, and take many times as long.
func (m *Module) Uncompiled() error { return m.uncompiled }

// IsLong reports whether a file is a module that has [MaxLongSteps].
func IsLong(binary []byte) bool {
	parsed, err := parse(binary)
	return err == nil && parsed.Long()
}

// Hash returns the SHA-256 of the module's file, by which a network names it.
func (m *Module) Hash() [sha256.Size]byte { return m.hash }

// Failures returns how many units have failed since the module was loaded, and why the last one did.
func (m *Module) Failures() (count uint64, last error) {
	count = m.failures.Load()
	if count == 0 {
		return 0, nil
	}
	return count, *m.lastFailure.Load()
}
