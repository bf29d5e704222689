package wasm

import "context"

// stepsPerRefuel is how many steps a module runs without a break: about 0.1 ms.
// Go cannot preempt compiled WebAssembly, so without breaks a long unit would hold up
// garbage collection for the process. Each break also looks for cancellation.
const stepsPerRefuel = 1 << 20

// tank hands out one unit's steps. It travels in the context of the call.
type tank struct{ granted, most uint64 }

type tankKey struct{}

// used returns the steps taken, given the module's fuel, which is signed.
func (t *tank) used(fuel uint64) uint64 { return t.granted - fuel }

// refuel is the function that a metered module calls when its fuel falls below
// zero. A panic is how wazero lets an import end the call, with that error.
func refuel(ctx context.Context, stack []uint64) {
	t := ctx.Value(tankKey{}).(*tank)
	used := t.used(stack[0])
	if used > t.most {
		panic(ErrSteps)
	}
	if err := ctx.Err(); err != nil {
		panic(err)
	}
	t.granted = min(used+stepsPerRefuel, t.most)
	stack[0] = t.granted - used
}
