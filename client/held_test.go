package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/wire/envelope"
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

func TestAReaderOfFactsLeavesAFrozenRelayBeforeItsHoldIsOver(t *testing.T) {
	for _, isFrozen := range []bool{true, false} {
		t.Run(fmt.Sprint(isFrozen), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startRelays(t, 3)
				c, relays := newClient(t, network, mocks, Options{})
				must[any](t)(nil, claim(t, c))
				sealIn(c, time.Minute, 12_000)
				relays[0].paused.Store(isFrozen)
				relays[0].onQuestion = func(context.Context, *pb.Question) { time.Sleep(envelope.FactsWait) }
				took := timeToOtherRelay(t, relays, func(ctx context.Context) { _, _, _ = c.awaitFacts(ctx, 0) })
				if dials := total(relays, dialsOf); isFrozen != (took <= schedule.LongestQuiet) || !isFrozen && dials != 1 {
					t.Errorf("it took %v and %d dials", took, dials)
				}
			})
		})
	}
}
