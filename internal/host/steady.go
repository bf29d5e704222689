package host

import (
	"context"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
)

// allowance is the units that a plan's rate lets a host compute by some time, and that it has not computed yet.
type allowance struct {
	units float64
	until time.Time
}

// steadyStep is a step of a host whose plan has a rate. It computes what is due by the step's
// end, and then waits without a core, so that the hosts that share one hold each other up least.
func (c *claimant) steadyStep(ctx context.Context, goal uint64, length time.Duration) {
	end, before := time.Now().Add(length), c.outputs.units()
	c.allowed.units += c.plan.Rate * end.Sub(c.allowed.until).Seconds()
	c.allowed.until = end
	due := min(uint64(c.allowed.units), goal-before)
	c.allowed.units -= float64(due)
	for c.outputs.units() < before+due && ctx.Err() == nil {
		c.step(ctx, before+due, length)
	}
	wake.Sleep(ctx, time.Until(end), nil)
}
