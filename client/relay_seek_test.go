package client

import (
	"context"
	"testing"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// hungRelays returns a network of relays that take connections and finish no handshake, and its one keeper, which is well.
func hungRelays(t *testing.T) (network *pb.Network, keeper *mock, dial dialFunc) {
	const count = 6
	network, relays := startRelays(t, count)
	for _, m := range relays {
		m.handshake = 2 * attemptLimit
	}
	direct, keepers := startMocks(t, count+1)
	keeper = keepers[count]
	network.Keepers = direct.GetKeepers()[count:]
	return network, keeper, dialMocks(append(relays, keeper))
}

func TestHungRelaysHoldACallForNoMoreThanItsPatienceAndTwoTries(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, _, dial := hungRelays(t)
		c, start := must[*Client](t)(New(network, Options{Dial: dial})), time.Now()
		defer c.Close()
		if err := claim(t, c); !Retryable(err) || time.Since(start) > 2*attemptLimit+DefaultPatience+seekWait {
			t.Errorf("after %v of virtual time: %v", time.Since(start), err)
		}
	})
}

func TestAClientOfHungRelaysAsksAKeeperInTimeWhateverItsDeadlines(t *testing.T) {
	for _, deadline := range []time.Duration{time.Second, time.Hour} {
		t.Run(deadline.String(), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, keeper, dial := hungRelays(t)
				operator := protocol.Signer{Network: protocol.NetworkID(network), Key: operatorKey}
				keeper.relays = operator.Relays(&pb.RelayList{Generation: 9})
				c, start := must[*Client](t)(New(network, Options{Dial: dial})), time.Now()
				defer c.Close()
				for keeper.claims.Load() == 0 && time.Since(start) < time.Hour {
					ctx, cancel := context.WithTimeout(t.Context(), deadline)
					_, _ = c.PostClaim(ctx, new(pb.PostClaimRequest))
					cancel()
				}
				if took := time.Since(start); took < seekAfter || took > seekAfter+3*lateAfter {
					t.Errorf("the keeper had the claim after %v of virtual time", took)
				}
			})
		})
	}
}

func TestASubscriberOfTheKeepersLearnsOfTheirRosterAndRelays(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		roster := signedRoster(network, 2, network.GetKeepers()[1])
		list := protocol.Signer{Network: protocol.NetworkID(network), Key: operatorKey}.Relays(&pb.RelayList{Generation: 9})
		for _, m := range mocks {
			m.roster, m.relays = roster, list
		}
		c, _ := newClient(t, network, mocks, Options{})
		ctx, cancel := context.WithTimeout(t.Context(), 2*catchUpEvery)
		defer cancel()
		for _, err := range c.Facts(ctx, mockFacts) {
			if ctx.Err() == nil {
				t.Fatal(err)
			}
		}
		if len(c.Keepers()) != 1 || c.Relays().GetGeneration() != list.GetGeneration() {
			t.Errorf("the client has the keepers %v and the relays {%v}", c.Keepers(), c.Relays())
		}
	})
}
