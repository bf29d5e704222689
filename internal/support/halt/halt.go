// Package halt lets a process that has failed end, even if some of its goroutines hang, as they do on a hung disk.
package halt

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

// patience is how long the rest of a group may take to end once one of its goroutines has failed.
const patience = 10 * time.Second

// ErrHung means that goroutines are still running. What they use must not be closed.
var ErrHung = errors.New("some of its work hangs")

// Wait is group.Wait for the group and context that errgroup.WithContext made of parent.
// After a failure it waits only for a while, and then adds ErrHung to that failure.
func Wait(parent, ctx context.Context, group *errgroup.Group) error {
	ended := make(chan error, 1)
	go func() { ended <- group.Wait() }()
	<-ctx.Done()
	if parent.Err() != nil {
		return <-ended
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(patience):
	}
	failure := context.Cause(ctx)
	if errors.Is(failure, ErrHung) {
		return failure
	}
	return fmt.Errorf("%w; %w", failure, ErrHung)
}
