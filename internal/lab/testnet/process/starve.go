package process

import (
	"context"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
)

// turn is how long a starved node runs at a time: enough to answer a probe.
const turn = 30 * time.Millisecond

// Starve lets the node run for only a share of the time, until ctx ends.
// It still counts as running.
func (n *Node) Starve(ctx context.Context, share float64) error {
	rest := time.Duration(float64(turn)/share) - turn
	for ctx.Err() == nil {
		if err := n.hold(&n.rests); err != nil {
			return err
		}
		wake.Sleep(ctx, rest, nil)
		if err := n.release(&n.rests); err != nil {
			return err
		}
		wake.Sleep(ctx, turn, nil)
	}
	return nil
}
