package puzzle

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
)

const (
	// UnitLimit is how long one compiled run of a module's unit is waited for. One that waits for memory at every step would take minutes.
	UnitLimit = 10 * time.Second
	// untimed is how long confirming a unit may take before its compiled run is timed, which takes a second core. A sound one of 400 ms takes less.
	untimed = UnitLimit / 2
)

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

// ConfirmWithinLimit lets confirm compute one unit of p, and stops it with [ErrSlow] only if p itself takes over
// [UnitLimit] for that unit. How much slower another engine is says nothing about the unit, and the limit on steps ends its run.
func ConfirmWithinLimit(ctx context.Context, p Puzzle, unit Unit, confirm func(context.Context) error) error {
	c, isConfirmer := p.(Confirmer)
	if !isConfirmer {
		return WithinLimit(ctx, confirm)
	}
	if !c.Compiled() {
		return confirm(ctx)
	}
	limited, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timing := time.AfterFunc(untimed, func() {
		err := WithinLimit(limited, func(ctx context.Context) error { return c.Compute(ctx, []Unit{unit}, make([]Output, 1)) })
		if errors.Is(err, ErrSlow) {
			cancel(ErrSlow)
		}
	})
	defer timing.Stop()
	err := confirm(limited)
	if err != nil && errors.Is(context.Cause(limited), ErrSlow) {
		return ErrSlow
	}
	return err
}
