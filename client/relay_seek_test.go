package client

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// hungRelays returns a network of relays that take connections and finish no handshake, and its one keeper, which is well.
func hungRelays(t *testing.T) (network *pb.Network, keeper *mock, dial dialFunc) {
	const count = 6
	network, relays := startRelays(t, count)
	for _, m := range relays {
		m.handshake = 2 * schedule.Limit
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
		if err := claim(t, c); !Retryable(err) || time.Since(start) > 2*schedule.Limit+DefaultPatience+schedule.LongestQuiet {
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
				if took := time.Since(start); took < DefaultPatience || took > DefaultPatience+3*time.Second {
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
		ctx, cancel := context.WithTimeout(t.Context(), 2*currentFor)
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

func TestACallWaitsUntilItsSearchHasAskedEveryKeeper(t *testing.T) {
	virtual(t, func(t *testing.T) {
		const count, gone = 7, "gone.invalid:7400"
		network, keepers := startMocks(t, count)
		network.Relays = &pb.RelayList{Generation: 1, Relays: []*pb.Relay{{Id: 1, Address: gone}}}
		for _, m := range keepers {
			m.relays = protocol.Signer{Network: protocol.NetworkID(network), Key: operatorKey}.Relays(&pb.RelayList{Generation: 9})
		}
		var mu sync.Mutex
		var asked []string
		// No keeper answers until the last has been asked.
		dial := func(ctx context.Context, kind, address string) (net.Conn, error) {
			mu.Lock()
			if address != gone && !slices.Contains(asked, address) {
				asked = append(asked, address)
			}
			silent := address != gone && len(asked) < count
			mu.Unlock()
			if silent {
				return nil, dropCall(ctx)
			}
			return dialMocks(keepers)(ctx, kind, address)
		}
		c := must[*Client](t)(New(network, Options{Dial: dial}))
		defer c.Close()
		if err := claim(t, c); err != nil || c.Relays().GetGeneration() != 9 {
			t.Errorf("the call ended with the list {%v}: %v", c.Relays(), err)
		}
		time.Sleep(schedule.Limit)
	})
}

func TestAStrangerAtARelaysAddressIsAskedForTheListAtOnce(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, relays := startRelays(t, 1)
		list := &pb.RelayList{Generation: 9, Relays: []*pb.Relay{proto.CloneOf(network.GetRelays().GetRelays()[0])}}
		list.Relays[0].TokenHash = make([]byte, 32)
		relays[0].relays = protocol.Signer{Network: protocol.NetworkID(network), Key: operatorKey}.Relays(list)
		network.Relays.Relays[0].TlsKeyHash = make([]byte, 32)
		c, _ := newClient(t, network, relays, Options{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := c.PostClaim(ctx, new(pb.PostClaimRequest)); err != nil {
			t.Errorf("a call with a short deadline gives %v", err)
		}
	})
}

func TestASubscriberHearsOfARosterBeforeItsOnlyKeeperGoes(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		mocks[0].roster = signedRoster(network, 2, network.GetKeepers()...)
		network.Keepers = network.GetKeepers()[:1]
		c, _ := newClient(t, network, mocks, Options{})
		time.AfterFunc(time.Second/2, mocks[0].stop)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, err := range c.Facts(ctx, mockFacts) {
			if ctx.Err() == nil {
				t.Fatal(err)
			}
		}
		if mocks[1].dials.Load() == 0 {
			t.Errorf("the subscriber never called the new keeper, and knows of %v", c.Keepers())
		}
	})
}

func TestAClientFindsTheRelayThatFollowsAnEmptyList(t *testing.T) {
	closed := func(context.Context) error { return syscall.ECONNREFUSED }
	for name, private := range map[string]func(context.Context) error{"closed ports": closed, "lost packets": dropCall} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, restart %v", name, restart), func(t *testing.T) {
				virtual(t, func(t *testing.T) {
					network, relays := startRelays(t, 1)
					operator := protocol.Signer{Network: protocol.NetworkID(network), Key: operatorKey}
					relay := network.GetRelays().GetRelays()[0]
					relay.TokenHash = make([]byte, 32)
					// The network file is older than the first relay.
					network.Relays, network.Keepers[0].Address = nil, "private.invalid:7400"
					options := Options{Patience: time.Minute, Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
						if address != relay.GetAddress() {
							return nil, private(ctx)
						}
						return dialMocks(relays)(ctx, kind, address)
					}}
					c := must[*Client](t)(New(network, options))
					c.Follow(&pb.Followed{Relays: operator.Relays(&pb.RelayList{Generation: 1, Relays: []*pb.Relay{relay}})})
					c.Follow(&pb.Followed{Relays: operator.Relays(&pb.RelayList{Generation: 2})})
					if stored, _ := c.Followed(); restart {
						c = must[*Client](t)(New(network, options))
						c.Follow(stored)
					}
					defer c.Close()
					relays[0].relays = operator.Relays(&pb.RelayList{Generation: 3, Relays: []*pb.Relay{relay}})
					start := time.Now()
					if err := claim(t, c); err != nil || time.Since(start) > 2*DefaultPatience {
						t.Errorf("after %v of virtual time: %v", time.Since(start), err)
					}
				})
			})
		}
	}
}

// overloaded returns a client whose one relay needs the given time for a handshake, and its five keepers, which need longer.
func overloaded(t *testing.T, handshake time.Duration) (*Client, []*mock) {
	network, relays := startRelays(t, 1)
	relays[0].handshake = handshake
	direct, keepers := startMocks(t, 6)
	keepers = keepers[1:]
	for _, m := range keepers {
		m.handshake = schedule.Limit
	}
	network.Keepers = append(network.Keepers, direct.GetKeepers()[1:]...)
	network.Keepers[0].Address = "private.invalid:7400"
	c := must[*Client](t)(New(network, Options{Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
		if address == network.Keepers[0].Address {
			return nil, syscall.ECONNREFUSED
		}
		return dialMocks(append(relays, keepers...))(ctx, kind, address)
	}}))
	return c, keepers
}

func TestAClientOfAnOverloadedNetworkDialsFewKeepers(t *testing.T) {
	for late, want := range map[time.Duration]int32{3 * time.Second: 1, 7 * time.Second: 2} {
		t.Run(late.String(), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				c, keepers := overloaded(t, DefaultPatience+time.Second+late)
				defer c.Close()
				if err := claim(t, c); err != nil {
					t.Fatal(err)
				}
				time.Sleep(schedule.Limit / 2)
				var dials int32
				for _, m := range keepers {
					dials += m.dials.Load()
				}
				if dials != want {
					t.Errorf("it dialled keepers %d times, want %d", dials, want)
				}
			})
		})
	}
}

func TestAStarvedClientTakesNoSilenceForALostRelay(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, keeper, dial := hungRelays(t)
		c := must[*Client](t)(New(network, Options{Dial: dial}))
		defer c.Close()
		time.Sleep(DefaultPatience)
		for want, late := range []time.Duration{time.Second, 0} {
			c.cluster.judgeSilence(c.route.current(), time.Now().Add(-late))
			time.Sleep(schedule.Limit / 2)
			if dials := int(keeper.dials.Load()); dials != want {
				t.Errorf("a client that runs %v late dials the keeper %d times", late, dials)
			}
		}
	})
}

func TestAStarvedClientTriesNoOtherRelayForLateNews(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 2)
		c, preferred := newClient(t, network, mocks, Options{})
		home := c.route.current()
		for want, late := range []time.Duration{time.Second, 0} {
			c.route.moveIfOnTime(home, c.choices(true)[1], time.Second, time.Now().Add(-late))
			if dials := int(preferred[1].dials.Load()); dials != want {
				t.Errorf("a client that runs %v late dials the other relay %d times", late, dials)
			}
		}
	})
}
