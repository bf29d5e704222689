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
	end := time.Now().Add(length)
	c.computeDue(ctx, goal, end, length)
	wake.Sleep(ctx, time.Until(end), nil)
	// A machine of its own would have worked on while the host waited for a core.
	if now := time.Now(); now.After(end) {
		c.computeDue(ctx, goal, now, length)
	}
}

func (c *claimant) computeDue(ctx context.Context, goal uint64, by time.Time, length time.Duration) {
	before := c.outputs.units()
	c.allowed.units += c.plan.Rate * by.Sub(c.allowed.until).Seconds()
	c.allowed.until = by
	due := min(uint64(c.allowed.units), goal-min(before, goal))
	c.allowed.units -= float64(due)
	for c.outputs.units() < before+due && ctx.Err() == nil {
		c.step(ctx, before+due, length)
	}
}
