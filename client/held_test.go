package client

import (
	"context"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// timeToOtherRelay returns how long it takes until a call asks another relay than the first, or a minute if none does.
func timeToOtherRelay(t *testing.T, relays []*mock, call func(context.Context)) time.Duration {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, m := range relays[1:] {
		m.onQuestion = func(context.Context, *pb.Question) { cancel() }
	}
	start := time.Now()
	call(ctx)
	return time.Since(start)
}

func TestARelayThatFreezesIsLeftBeforeItsHoldIsOver(t *testing.T) {
	for name, call := range map[string]func(context.Context, *Client){
		"a host's standing": func(ctx context.Context, c *Client) {
			_, _ = c.watching(&pb.WatchRequest{WaitMs: catchUpWait.Milliseconds()})(ctx, c)
		},
		"facts": func(ctx context.Context, c *Client) { _, _, _ = c.awaitFacts(ctx, 0) },
	} {
		for _, isFrozen := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				virtual(t, func(t *testing.T) {
					network, mocks := startRelays(t, 3)
					c, relays := newClient(t, network, mocks, Options{})
					must[any](t)(nil, claim(t, c))
					sealIn(c, time.Minute, 12_000)
					if name != "facts" {
						connectPaths(t, c)
					}
					dials := total(relays, dialsOf)
					relays[0].paused.Store(isFrozen)
					relays[0].onQuestion = func(context.Context, *pb.Question) { time.Sleep(catchUpWait + time.Second) }
					took := timeToOtherRelay(t, relays, func(ctx context.Context) { call(ctx, c) })
					if isFrozen != (took <= schedule.LongestQuiet) || !isFrozen && total(relays, dialsOf) != dials {
						t.Errorf("frozen: %v; it took %v and %d dials", isFrozen, took, total(relays, dialsOf))
					}
				})
			})
		}
	}
}
