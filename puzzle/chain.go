package puzzle

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
)

// stepsPerCall is how many steps of a chain run without a break: 50 to 120 µs.
// Go cannot preempt assembly, so a whole chain in one call would hold up
// garbage collection for the process. Each break also looks for cancellation.
const stepsPerCall = 256

// chain is the SHA-256 puzzle. Every input fits one block, so a unit costs
// exactly steps runs of the compression function.
type chain struct{ steps uint32 }

func (c chain) Unit(job Job, i uint64) Output { return c.alone(context.Background(), job, i) }

// alone computes one unit. If ctx ends, it stops early and the output is void.
func (c chain) alone(ctx context.Context, job Job, i uint64) Output {
	var start [len(job) + 8]byte
	copy(start[:], job[:])
	binary.BigEndian.PutUint64(start[len(job):], i)
	link := sha256.Sum256(start[:])
	for left := c.steps - 1; left > 0; left = stepsAfterCall(ctx, left) {
		for range min(left, stepsPerCall) {
			link = sha256.Sum256(link[:])
		}
	}
	return Output(link[:OutputSize])
}

// oneByOne computes units without the processor's help.
func (c chain) oneByOne(ctx context.Context, units []Unit, outputs []Output) {
	for i, unit := range units {
		outputs[i] = c.alone(ctx, unit.Job, unit.Index)
	}
}

// stepsAfterCall returns how many steps remain after one call, or 0 if ctx has ended.
func stepsAfterCall(ctx context.Context, left uint32) uint32 {
	if left <= stepsPerCall || ctx.Err() != nil {
		return 0
	}
	return left - stepsPerCall
}
