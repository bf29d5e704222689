package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// With 10 of 30 relays frozen, about six of 100,000 hosts have seven of those first in their order.
func TestAPostGetsPastFrozenServersInARow(t *testing.T) {
	const servers, frozen, hosts, shortWindow = 9, 7, 30_000, 20 * time.Second
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, servers)
		c, preferred := newClient(t, network, mocks, Options{Patience: 10 * time.Minute})
		if err := claim(t, c); err != nil {
			t.Fatal(err)
		}
		c.cluster.seeker.hosts.Store(hosts)
		for _, m := range preferred[:frozen] {
			m.paused.Store(true)
		}
		began := time.Now()
		if err := claim(t, c); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); took >= shortWindow {
			t.Errorf("the post took %v", took)
		}
	})
}

// sealIn tells a client of a seal that is to come, in a network of some hosts.
func sealIn(c *Client, left time.Duration, hosts int) {
	now := c.signed.noteTime(time.Now().UnixMilli(), time.Now())
	c.signed.noteEpoch(&pb.Epoch{Params: protocol.DefaultParams(), SealAt: now + left.Milliseconds()}, uint32(hosts))
}

// dropConnections connects a client to each of its first servers, and then has those connections die in silence.
func dropConnections(t *testing.T, c *Client, first []*mock) {
	for i, m := range first {
		c.route.order[i].use()
		must[any](t)(nil, c.route.order[i].probe(time.Second))
		m.stuck.Store(m.connections.Load())
	}
}

// docs/limits.md states this bound. Only the last server is sound, every connection is dead, and the client has no hedge left.
func TestTheLongestWaitOfAPost(t *testing.T) {
	testmode.Full(t)
	for _, test := range []struct{ servers, hosts int }{{1, 0}, {3, 0}, {5, 4000}, {9, 30_000}, {30, 0}, {30, 100_000}} {
		for _, left := range []time.Duration{4 * time.Second, time.Minute, -time.Second} {
			t.Run(fmt.Sprint(test, left), func(t *testing.T) {
				virtual(t, func(t *testing.T) {
					c, preferred := clientOfRelays(t, test.servers)
					must[any](t)(nil, claim(t, c))
					dropConnections(t, c, preferred)
					for _, m := range preferred[:test.servers-1] {
						m.handshake = 10 * time.Minute
					}
					wantLongestWait(t, c, left, test.servers, test.hosts)
				})
			})
		}
	}
}

// The same bound holds among servers that are down or out of service too, in any order, and whatever pause they ask for.
func TestTheLongestWaitOfAPostAmongServersThatFailInAnyWay(t *testing.T) {
	testmode.Full(t)
	refusing := func(m *mock) {
		m.onClaim = func(context.Context) error {
			return refuse(&pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE, RetryAfterMs: 30_000})
		}
	}
	faults := []func(*mock){refusing, func(m *mock) { m.handshake = 10 * time.Minute }, func(m *mock) { m.paused.Store(true) }, (*mock).stop}
	for _, test := range []struct{ servers, hosts int }{{3, 0}, {5, 4000}, {9, 30_000}, {30, 100_000}} {
		for _, left := range []time.Duration{4 * time.Second, time.Minute, -time.Second} {
			for _, seed := range []int{1, 2, 3, 6, 7, 8, 11, 56} {
				t.Run(fmt.Sprint(test, left, seed), func(t *testing.T) {
					virtual(t, func(t *testing.T) {
						c, preferred := clientOfRelays(t, test.servers)
						must[any](t)(nil, claim(t, c))
						random := rand.New(rand.NewPCG(uint64(seed), 0))
						dropConnections(t, c, preferred[:1+seed/len(faults)%3*(test.servers-1)/2])
						for _, m := range preferred[:test.servers-1] {
							faults[random.IntN(1+seed%len(faults))](m)
						}
						wantLongestWait(t, c, left, test.servers, test.hosts)
					})
				})
			}
		}
	}
}

func wantLongestWait(t *testing.T, c *Client, left time.Duration, servers, hosts int) {
	for !c.route.memory.Budget.ReadyAt().After(time.Now()) {
		c.route.memory.Budget.Take(time.Now())
	}
	sealIn(c, left, hosts)
	if left < 0 {
		left = time.Minute
	}
	longest := left*3/4 + time.Second + time.Duration(servers)*time.Second/2 + time.Duration(hosts)*100*time.Microsecond
	must[any](t)(nil, claimWithin(t, c, longest))
}

func TestAFrozenSiteOfManyRelaysHoldsACallForSeconds(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, preferred := clientOfRelays(t, 30)
		must[any](t)(nil, claim(t, c))
		dropConnections(t, c, preferred[:3])
		for _, m := range preferred[:10] {
			m.handshake = 10 * time.Minute
		}
		must[any](t)(nil, claimWithin(t, c, 3*time.Second))
	})
}

func TestAPostMakesTheSealThoughEveryConnectionHasDied(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		must[any](t)(nil, claim(t, c))
		dropConnections(t, c, preferred)
		sealIn(c, 1500*time.Millisecond, 0)
		must[any](t)(nil, claimWithin(t, c, time.Second))
	})
}

func TestACallGoesOnTryingItsRelaysWhileItSeeksOthers(t *testing.T) {
	virtual(t, func(t *testing.T) {
		const outage = 14 * time.Second
		network, mocks := startRelays(t, 3)
		c, _ := newClient(t, network, mocks, Options{})
		must[any](t)(nil, claim(t, c))
		c.cluster.seeker.hosts.Store(30_000)
		for _, m := range mocks {
			m.cutOff.Store(true)
			time.AfterFunc(outage, func() { m.cutOff.Store(false) })
		}
		must[any](t)(nil, claimWithin(t, c, outage+longestPause))
	})
}

// clientOfRelays is newClient for more mocks than a network may have keepers.
func clientOfRelays(t *testing.T, relays int) (c *Client, preferred []*mock) {
	network, mocks := startRelays(t, relays)
	c = newCluster(network, Options{Dial: dialMocks(mocks)}).client(Options{})
	t.Cleanup(c.Close)
	c.route.current()
	for _, e := range c.route.order {
		preferred = append(preferred, mocks[e.id-1])
	}
	return c, preferred
}

func TestAPostWithTimeLeftRedialsNoServerOverAFullLink(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, preferred := clientOfRelays(t, 3)
		must[any](t)(nil, claim(t, c))
		for i, m := range preferred {
			c.route.order[i].use()
			must[any](t)(nil, c.route.order[i].probe(time.Second))
			m.delay.Store(int64(3 * time.Second))
		}
		sealIn(c, 15*time.Second, 60)
		dials := total(preferred, dialsOf)
		must[any](t)(nil, claim(t, c))
		if dials = total(preferred, dialsOf) - dials; dials > 0 {
			t.Errorf("it made %d dials", dials)
		}
	})
}
