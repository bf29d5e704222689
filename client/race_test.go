package client

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/wire/hedge"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Each fault hits the client's home, at a random time after the last was mended, under several calls at once.
func TestNoOneFaultyServerHoldsACallForASecond(t *testing.T) {
	faults := []func(m *mock, on bool){
		func(m *mock, on bool) { m.paused.Store(on) },
		func(m *mock, on bool) { m.cut.Store(on) },
		func(m *mock, on bool) { m.cutOff.Store(on) },
		func(m *mock, on bool) { m.delay.Store(map[bool]int64{true: int64(1800 * time.Millisecond)}[on]) },
	}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				random, servers := rand.New(rand.NewPCG(seed, 4)), []int{3, 5, 2, 48}[seed%4]
				network, mocks := startServers(t, servers, seed%4 >= 2)
				c := newCluster(network, Options{Dial: dialMocks(mocks)}).client(Options{})
				defer c.Close()
				settle(t, c)
				for range 10 {
					home, fault := mocks[c.route.current().id-1], random.IntN(len(faults))
					faults[fault](home, true)
					var calls sync.WaitGroup
					for range 1 + random.IntN(5) {
						after := time.Duration(random.IntN(400)) * time.Millisecond
						calls.Go(func() {
							time.Sleep(after)
							if err := claimWithin(t, c, time.Second-1); err != nil {
								t.Errorf("with %d servers, under fault %d: %v", servers, fault, err)
							}
						})
					}
					calls.Wait()
					faults[fault](home, false)
					time.Sleep(time.Duration(random.IntN(5000)) * time.Millisecond)
				}
			})
		})
	}
}

func TestPostsThatQueueInALargeNetworkAreSentOnce(t *testing.T) {
	const queue = 25 * time.Second
	for _, relays := range []bool{false, true} {
		t.Run(fmt.Sprint("relays ", relays), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startServers(t, 5, relays)
				c, preferred := newClient(t, network, mocks, Options{})
				for _, m := range mocks {
					m.onClaim = answerAfter(queue)
				}
				settle(t, c)
				c.signed.noteEpoch(&pb.Epoch{Params: protocol.DefaultParams()}, 16_000)
				dials, probes := total(mocks, dialsOf), preferred[0].probes.Load()
				must[any](t)(nil, claim(t, c))
				dials, probes = total(mocks, dialsOf)-dials, preferred[0].probes.Load()-probes
				if total(mocks, claimsOf) != 1 || dials > 0 || probes > 7 {
					t.Errorf("it took %d posts, %d dials and %d probes", total(mocks, claimsOf), dials, probes)
				}
			})
		})
	}
}

func TestLostHedgesAreBoundedHoweverManyCallsAreLate(t *testing.T) {
	const calls = 200
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, _ := newClient(t, network, mocks, Options{})
		for _, m := range mocks {
			m.onClaim = answerAfter(time.Second / 2)
		}
		start := time.Now()
		for range calls {
			must[*pb.WatchResponse](t)(c.Watch(t.Context(), new(pb.WatchRequest))) // so that the client expects prompt answers
			must[any](t)(nil, claim(t, c))
		}
		if again := int(total(mocks, claimsOf)) - calls; again == 0 || again > hedge.MostLost+int(time.Since(start)/hedge.LostEvery) {
			t.Errorf("%d posts were sent again in %v", again, time.Since(start))
		}
	})
}

func TestAnAbandonedPostIsNotSentAgain(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		preferred[0].paused.Store(true)
		_ = claimWithin(t, c, hedge.LeastDelay/2)
		time.Sleep(time.Second)
		if total(mocks, claimsOf) > 0 || c.route.current().id != preferred[1].id {
			t.Errorf("%d posts arrived, and the client is at keeper %d", total(mocks, claimsOf), c.route.current().id)
		}
	})
}
