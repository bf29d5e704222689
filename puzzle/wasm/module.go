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
// docs/benchmarks.md is for authors, and docs/protocol-modules.md has the exact rules.
package wasm

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

const (
	// MaxSize is the size in bytes of the largest module.
	MaxSize = puzzle.MaxModuleSize
	// MaxSteps is the most steps that a unit may take. A step is about one instruction.
	MaxSteps = 1_000_000_000
	// MaxMemory is the most bytes of memory that a unit may have.
	MaxMemory = meter.MaxPages << 16
)

// Module is a benchmark that is ready to run. It is safe for concurrent use,
// and the garbage collector frees all that it holds.
type Module struct {
	hash     [sha256.Size]byte
	runtime  wazero.Runtime
	compiled wazero.CompiledModule

	failures    atomic.Uint64
	lastFailure atomic.Pointer[error]
	// lastSteps is the steps of the unit that ended last.
	lastSteps atomic.Uint64
}

// Load checks and compiles a module, and runs none of its code. Whether it is refused
// depends on its bytes alone, and the error then says what its author must change.
func Load(ctx context.Context, binary []byte) (*Module, error) {
	return load(ctx, binary, wazero.NewRuntimeConfig())
}

// LoadInterpreted is [Load] for a second opinion: the module runs in wazero's
// interpreter, which shares no generated code with its compiler and is far slower.
func LoadInterpreted(ctx context.Context, binary []byte) (*Module, error) {
	return load(ctx, binary, wazero.NewRuntimeConfigInterpreter())
}

func load(ctx context.Context, binary []byte, config wazero.RuntimeConfig) (*Module, error) {
	metered, err := checkAndMeter(ctx, binary)
	if err != nil {
		return nil, fmt.Errorf("the module is refused: %w", err)
	}
	m := &Module{hash: sha256.Sum256(binary), runtime: wazero.NewRuntimeWithConfig(ctx, config)}
	i64 := []api.ValueType{api.ValueTypeI64}
	_, err = m.runtime.NewHostModuleBuilder(meter.ImportModule).
		NewFunctionBuilder().WithGoFunction(api.GoFunc(refuel), i64, i64).Export(meter.ImportRefuel).
		Instantiate(ctx)
	if err != nil {
		return nil, fmt.Errorf("start the WebAssembly runtime: %w", err)
	}
	m.compiled, err = compile(ctx, m.runtime, metered)
	if err != nil {
		return nil, fmt.Errorf("compile the module: %w", err)
	}
	return m, nil
}

func checkAndMeter(ctx context.Context, binary []byte) ([]byte, error) {
	if len(binary) > MaxSize {
		return nil, fmt.Errorf("it is too large: the limit is %d bytes", MaxSize)
	}
	parsed, err := meter.Parse(binary)
	if err != nil {
		return nil, err
	}
	// wazero validates only as it compiles, and its interpreter does that fastest.
	validator := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter())
	defer validator.Close(ctx)
	_, err = compile(ctx, validator, parsed.Plain())
	if err != nil {
		return nil, fmt.Errorf("it is not valid WebAssembly: %w", err)
	}
	return parsed.Metered(), nil
}

// compile turns a panic in wazero into an error, so that no module can stop the process that loads it.
func compile(ctx context.Context, runtime wazero.Runtime, binary []byte) (_ wazero.CompiledModule, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the compiler stopped: %v", cause)
		}
	}()
	return runtime.CompileModule(ctx, binary)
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
