package wasm

import (
	"context"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/internal/interpret"
	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// interpreted is a module in Assay's own interpreter.
type interpreted struct{ program *interpret.Program }

func newInterpreter(module *meter.Module) (_ runFunc, err error) {
	defer recoverInto(&err)
	return interpreted{interpret.New(module.Program())}.run, nil
}

func (in interpreted) run(ctx context.Context, unit puzzle.Unit, cost uint32) (_ Result, err error) {
	defer recoverInto(&err)
	memory := idleMemories.take()
	defer memory.Free()
	outcome, err := in.program.Run(ctx, memory, argumentsOf(unit, cost))
	result := Result{Steps: outcome.Steps, Memory: uint32(len(outcome.Memory))}
	switch {
	case errors.Is(err, interpret.ErrSteps):
		result.Failure = ErrSteps
	case errors.Is(err, interpret.ErrStack):
		result.Failure = ErrStack
	case errors.As(err, new(interpret.Trap)):
		result.Failure = fmt.Errorf("%w: %w", ErrTrap, err)
	case err != nil:
		return Result{}, err
	case uint64(outcome.Address)+puzzle.OutputSize > uint64(result.Memory):
		result.Failure = ErrAddress
	default:
		result.Output = puzzle.Output(outcome.Memory[outcome.Address:])
	}
	return result, nil
}
