package wasm

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
	"golang.org/x/sys/cpu"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// inWazero is a metered module in one of wazero's engines.
type inWazero struct {
	runtime   wazero.Runtime
	compiled  wazero.CompiledModule
	mostSteps uint64
}

// newCompiler asks for the compiler by name. Left to choose, wazero would take its interpreter without a word.
func newCompiler(ctx context.Context, metered []byte, mostSteps uint64) (runFunc, error) {
	if runtime.GOARCH == "amd64" && !cpu.X86.HasSSE41 {
		return nil, errors.New("this processor lacks SSE4.1")
	}
	return newWazero(ctx, wazero.NewRuntimeConfigCompiler(), metered, mostSteps)
}

func newWazero(ctx context.Context, config wazero.RuntimeConfig, metered []byte, mostSteps uint64) (_ runFunc, err error) {
	defer recoverInto(&err)
	w := inWazero{runtime: wazero.NewRuntimeWithConfig(ctx, config), mostSteps: mostSteps}
	i64 := []api.ValueType{api.ValueTypeI64}
	_, err = w.runtime.NewHostModuleBuilder(meter.ImportModule).
		NewFunctionBuilder().WithGoFunction(api.GoFunc(refuel), i64, i64).Export(meter.ImportRefuel).
		Instantiate(ctx)
	if err != nil {
		return nil, fmt.Errorf("start the WebAssembly runtime: %w", err)
	}
	w.compiled, err = w.runtime.CompileModule(ctx, metered)
	if err != nil {
		return nil, err
	}
	return w.run, nil
}

// validate checks a module's types. wazero does that only as it compiles, and its interpreter does that fastest.
func validate(ctx context.Context, plain []byte) (err error) {
	defer recoverInto(&err)
	validator := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter())
	defer validator.Close(ctx)
	_, err = validator.CompileModule(ctx, plain)
	return err
}

// instanceConfig leaves instances unnamed, so that many can exist at once. No module can
// read the source of randomness, but wazero would spend 10 µs on seeding one for each.
var instanceConfig = wazero.NewModuleConfig().WithName("").WithStartFunctions().WithRandSource(strings.NewReader(""))

func (w inWazero) run(ctx context.Context, unit puzzle.Unit, cost uint32) (Result, error) {
	instance, err := w.runtime.InstantiateModule(experimental.WithMemoryAllocator(ctx, recycledMemory), w.compiled, instanceConfig)
	if err != nil {
		return Result{}, fmt.Errorf("make an instance of the module: %w", err)
	}
	defer instance.Close(ctx)

	fuel := tank{most: w.mostSteps}
	output, err := call(context.WithValue(ctx, tankKey{}, &fuel), instance, argumentsOf(unit, cost))
	result := Result{Output: output, Failure: failureOf(instance, err), Memory: instance.Memory().Size()}
	if err != nil && result.Failure == nil {
		return Result{}, err
	}
	result.Steps = fuel.used(instance.ExportedGlobal(meter.ExportFuel).Get())
	return result, nil
}

// call runs the start function, if there is one, and then the unit.
func call(ctx context.Context, instance api.Module, arguments []uint64) (puzzle.Output, error) {
	if start := instance.ExportedFunction(meter.ExportStart); start != nil {
		if _, err := start.Call(ctx); err != nil {
			return puzzle.Output{}, err
		}
		instance.ExportedGlobal(meter.ExportStack).(api.MutableGlobal).Set(0)
	}
	results, err := instance.ExportedFunction(meter.ExportUnit).Call(ctx, arguments...)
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
	// wazero does not export the type of a trap, so tests hold it to this wording. Its stack
	// can overflow before the rules' does, and that is a limit of the engine.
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
