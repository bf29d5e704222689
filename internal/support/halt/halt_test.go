package halt_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/support/halt"
)

func TestOnlyAFailedGroupIsGivenUp(t *testing.T) {
	failure := errors.New("the disk failed")
	for name, c := range map[string]struct {
		first     error
		restTakes time.Duration
		hung      bool
	}{
		"a failure, and the rest end":  {failure, time.Second, false},
		"a failure, and the rest hang": {failure, time.Hour, true},
		"a slow stop that was asked":   {nil, time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				parent, stop := context.WithCancel(t.Context())
				defer stop()
				group, ctx := errgroup.WithContext(parent)
				group.Go(func() error { return c.first })
				group.Go(func() error {
					time.Sleep(c.restTakes)
					return nil
				})
				if c.first == nil {
					stop()
				}
				if err := halt.Wait(parent, ctx, group); !errors.Is(err, c.first) || errors.Is(err, halt.ErrHung) != c.hung {
					t.Errorf("it returned %v", err)
				}
				_ = group.Wait()
			})
		})
	}
}
