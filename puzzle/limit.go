package puzzle

import (
	"context"
	"fmt"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
)

// UnitLimit is how long one unit of a module is waited for. One that waits for memory at every step would take minutes.
const UnitLimit = 10 * time.Second

// ErrSlow is why a unit was given up. It says nothing about the unit's output.
var ErrSlow = fmt.Errorf("it takes over %v", UnitLimit)

// WithinLimit runs one unit with a context that ends after [UnitLimit], and returns [ErrSlow] if that stopped it.
// The time passes in two halves, so that a process which was paused does not blame the unit.
func WithinLimit(ctx context.Context, run func(context.Context) error) error {
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	half := time.AfterFunc(UnitLimit/2, func() {
		wake.Sleep(limited, UnitLimit/2, nil)
		cancel()
	})
	defer half.Stop()
	err := run(limited)
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		return ErrSlow
	}
	return err
}
