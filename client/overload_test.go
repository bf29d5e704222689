package client

import (
	"context"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestShortCallsLeaveAnOverloadedServer(t *testing.T) {
	for name, relays := range map[string]bool{"keepers": false, "relays": true} {
		for _, deadline := range []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second} {
			t.Run(name+" "+deadline.String(), func(t *testing.T) {
				virtual(t, func(t *testing.T) {
					network, mocks := startServers(t, 3, relays)
					c, preferred := newClient(t, network, mocks, Options{})
					preferred[0].onClaim = overload
					start := time.Now()
					for claimWithin(t, c, deadline) != nil {
						if time.Since(start) > schedule.OverloadStay+deadline {
							t.Fatal("the client has stayed")
						}
					}
					if took := time.Since(start); took < schedule.OverloadStay {
						t.Errorf("it left after %v", took)
					}
				})
			})
		}
	}
}

func TestShortCallsMoveEverMoreRarelyWhenAllAreOverloaded(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		for _, m := range mocks {
			m.onClaim = overload
		}
		c, _ := newClient(t, network, mocks, Options{})
		moves := 0
		for range 50 { // too short a time for it to go back to its first choice
			home := c.route.current()
			if _ = claimWithin(t, c, time.Second); c.route.current() != home {
				moves++
			}
		}
		if moves != 3 {
			t.Errorf("it moved %d times, and not after 4, 8 and 16 s", moves)
		}
	})
}

func TestShortCallsStayWithAKeeperThatHasRoomForSome(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].onClaim = func(ctx context.Context) error {
			if preferred[0].claims.Load()%4 == 0 {
				return nil
			}
			return overload(ctx)
		}
		for range 100 {
			_ = claimWithin(t, c, time.Second/2)
		}
		if got := total(preferred[1:], claimsOf); got != 0 {
			t.Errorf("other keepers got %d calls", got)
		}
	})
}

func TestAnOverloadedKeeperIsLeftAtOnceOnlyForAnOpenConnection(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		must[*pb.GetStatusResponse](t)(c.At(preferred[2].id).GetStatus(t.Context(), new(pb.GetStatusRequest)))
		preferred[0].onClaim = overload
		dials := total(mocks, dialsOf)
		if err := claimWithin(t, c, time.Millisecond); err != nil || total(mocks, dialsOf) != dials {
			t.Errorf("after %d dials: %v", total(mocks, dialsOf)-dials, err)
		}
		if c.route.memory.Budget.ReadyAt().After(time.Now().Add((1 - schedule.MostLost) * schedule.LostEvery)) {
			t.Error("a move that was served has cost a hedge")
		}
	})
}

// dialsOfAPostAtStarvedRelays returns how many a host of a crowd adds to its paths, if all relays are silent for some time.
func dialsOfAPostAtStarvedRelays(t *testing.T, silence time.Duration) int32 {
	c, relays := clientOfRelays(t, 8)
	must[any](t)(nil, claim(t, c))
	sealIn(c, 4*time.Minute, 12_000)
	connectPaths(t, c)
	starve(relays, silence)
	before := total(relays, dialsOf)
	must[any](t)(nil, claim(t, c))
	return total(relays, dialsOf) - before
}

// Relays at ten times their capacity are silent for many seconds, and a dial costs one as much as 15 calls.
func TestAPostWithTimeLeftAddsNoDialToAHeavyOverload(t *testing.T) {
	virtual(t, func(t *testing.T) {
		for _, silence := range []time.Duration{6 * time.Second, 20 * time.Second} {
			if dials := dialsOfAPostAtStarvedRelays(t, silence); dials > 0 {
				t.Errorf("with relays that are silent for %v, a post made %d dials", silence, dials)
			}
		}
	})
}

func TestKnownIssueRelaysThatAreSilentForHalfAMinuteAreDialledInTurn(t *testing.T) {
	virtual(t, func(t *testing.T) {
		dials := dialsOfAPostAtStarvedRelays(t, 28*time.Second)
		knownbug.Want(t, dials == 0, "with relays that are silent for 28 s, a post made %d dials", dials)
	})
}
