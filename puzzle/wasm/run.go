package wasm

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// Why a unit fails.
var (
	ErrTrap    = errors.New("it trapped")
	ErrSteps   = fmt.Errorf("it took more than %d steps", MaxSteps)
	ErrStack   = errors.New("its calls went too deep")
	ErrAddress = errors.New("it returned an address outside its memory")
)

// Result is what came of one unit. All but the wording of Failure is the same on every machine.
type Result struct {
	Output puzzle.Output
	// Failure is why the unit failed, or nil. A unit that fails has zeros as its output.
	Failure error
	// Steps and Memory are what the unit used, the latter in bytes.
	Steps  uint64
	Memory uint32
}

// instanceConfig leaves instances unnamed, so that many can exist at once. No module can
// read the source of randomness, but wazero would spend 10 µs on seeding one for each.
var instanceConfig = wazero.NewModuleConfig().WithName("").WithStartFunctions().WithRandSource(strings.NewReader(""))

// Run computes one unit. An error means that ctx ended or that this machine
// failed, and says nothing about the unit.
func (m *Module) Run(ctx context.Context, job puzzle.Job, index uint64, cost uint32) (Result, error) {
	instance, err := m.runtime.InstantiateModule(experimental.WithMemoryAllocator(ctx, recycledMemory), m.compiled, instanceConfig)
	if err != nil {
		return Result{}, fmt.Errorf("make an instance of the module: %w", err)
	}
	defer instance.Close(ctx)

	var fuel tank
	output, err := call(context.WithValue(ctx, tankKey{}, &fuel), instance, job, index, cost)
	result := Result{Output: output, Failure: failureOf(instance, err), Memory: instance.Memory().Size()}
	if err != nil && result.Failure == nil {
		return Result{}, err
	}
	result.Steps = fuel.used(instance.ExportedGlobal(meter.ExportFuel).Get())
	m.lastSteps.Store(result.Steps)
	if result.Failure != nil {
		failure := failureAt(index, cost, result.Failure)
		m.lastFailure.Store(&failure)
		m.failures.Add(1)
	}
	return result, nil
}

func failureAt(index uint64, cost uint32, failure error) error {
	return fmt.Errorf("unit %d fails at cost %d: %w", index, cost, failure)
}

// call runs the start function, if there is one, and then the unit.
func call(ctx context.Context, instance api.Module, job puzzle.Job, index uint64, cost uint32) (puzzle.Output, error) {
	if start := instance.ExportedFunction(meter.ExportStart); start != nil {
		if _, err := start.Call(ctx); err != nil {
			return puzzle.Output{}, err
		}
		instance.ExportedGlobal(meter.ExportStack).(api.MutableGlobal).Set(0)
	}
	word := binary.LittleEndian.Uint64
	results, err := instance.ExportedFunction(meter.ExportUnit).
		Call(ctx, word(job[0:]), word(job[8:]), word(job[16:]), word(job[24:]), index, uint64(cost))
	if err != nil {
		return puzzle.Output{}, err
	}
	output, inside := instance.Memory().Read(api.DecodeU32(results[0]), puzzle.OutputSize)
	if !inside {
		return puzzle.Output{}, ErrAddress
	}
	return puzzle.Output(output), nil
}

// failureOf returns why a unit failed, or nil if the error of its call is not the module's doing.
func failureOf(instance api.Module, err error) error {
	// wazero does not export the type of a trap, so tests hold it to this wording. Its interpreter
	// allows fewer nested calls than a module may make, and that is a limit of this machine.
	const trapPrefix, overflowPrefix = "wasm error: ", "wasm error: stack overflow"
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrSteps):
		return ErrSteps
	case errors.Is(err, ErrAddress):
		return ErrAddress
	case !strings.HasPrefix(err.Error(), trapPrefix), strings.HasPrefix(err.Error(), overflowPrefix):
		return nil
	case api.DecodeU32(instance.ExportedGlobal(meter.ExportStack).Get()) > meter.MaxStack:
		return ErrStack
	default:
		return fmt.Errorf("%w: %w", ErrTrap, errors.Unwrap(err))
	}
}
