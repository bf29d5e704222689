// Package retry spaces out the tries at something that has failed.
package retry

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cenkalti/backoff/v5"

	"kestrelgrid.example/assay/internal/support/wake"
)

// longestAsked is the longest pause that a server may ask for.
const longestAsked = 30 * time.Second

// Pauses gives the lengths of the pauses after successive failures.
type Pauses = backoff.ExponentialBackOff

// Doubling returns pauses that double from first to longest. They hold no chance and read no clock, so simulated code can use them.
func Doubling(first, longest time.Duration) Pauses {
	return Pauses{InitialInterval: first, MaxInterval: longest, Multiplier: 2}
}

// Jitter returns half to all of d, so that callers which failed together do not return together.
func Jitter(d time.Duration) time.Duration { return d/2 + rand.N(d/2+1) }

// refusal is an error by which a server may ask for a pause.
type refusal interface {
	error
	GetRetryAfterMs() int64
}

// Wait waits for Jitter(d). If failure asks for longer, it waits for that time and up to half as long again.
// It returns an error only if ctx has ended.
func Wait(ctx context.Context, d time.Duration, failure error) error {
	var asked time.Duration
	if refused, ok := errors.AsType[refusal](failure); ok {
		asked = time.Duration(min(max(refused.GetRetryAfterMs(), 0), longestAsked.Milliseconds())) * time.Millisecond
	}
	wake.Sleep(ctx, max(Jitter(d), asked+rand.N(asked/2+1)), nil)
	return ctx.Err()
}
