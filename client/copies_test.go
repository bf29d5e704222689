package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Each fault hits the client's home, at a random time after the last was mended, under several calls at once.
func TestNoOneFaultyServerHoldsACallForASecond(t *testing.T) {
	testmode.Full(t)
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
		if again := int(total(mocks, claimsOf)) - calls; again == 0 || again > schedule.MostLost+int(time.Since(start)/schedule.LostEvery) {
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
		_ = claimWithin(t, c, schedule.LeastDelay/2)
		time.Sleep(time.Second)
		if total(mocks, claimsOf) > 0 || c.route.current().id != preferred[1].id {
			t.Errorf("%d posts arrived, and the client is at keeper %d", total(mocks, claimsOf), c.route.current().id)
		}
	})
}

// On a full link every server seems late, whether or not the client has a connection to the next.
func TestAnUploadOnAFullLinkIsNotCopiedToAnOpenConnection(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		must[*pb.GetStatusResponse](t)(c.At(preferred[1].id).GetStatus(t.Context(), new(pb.GetStatusRequest)))
		preferred[0].onClaim = answerAfter(5 * time.Second)
		preferred[1].delay.Store(int64(2 * time.Second))
		upload := &pb.PostClaimRequest{Claim: &pb.Claim{Signature: make([]byte, 20*schedule.Segment)}}
		must[*pb.PostClaimResponse](t)(c.PostClaim(t.Context(), upload))
		time.Sleep(silenceLimit)
		if copies := preferred[1].claims.Load(); copies > 0 {
			t.Errorf("it was copied %d times", copies)
		}
	})
}

// A server that loses packets answers many calls just after they are late, and then one only after seconds.
func TestALossyServerNeitherTrainsItsClientToWaitNorDrainsItsHedges(t *testing.T) {
	for name, times := range map[string][]time.Duration{
		"a little late": {0, 210 * time.Millisecond, 210 * time.Millisecond, 3 * time.Second},
		"just too late": {0, 260 * time.Millisecond, 0, 260 * time.Millisecond, 0, 260 * time.Millisecond, 0, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				const commit = 30 * time.Millisecond
				network, mocks := startMocks(t, 3)
				c, preferred := newClient(t, network, mocks, Options{})
				settle(t, c)
				preferred[1].onClaim, preferred[2].onClaim = answerAfter(commit), answerAfter(commit)
				for _, took := range times {
					preferred[0].delay.Store(int64(took))
					if err := claimWithin(t, c, schedule.LeastDelay+2*commit); err != nil {
						t.Fatalf("when its first choice takes %v: %v", took, err)
					}
				}
			})
		})
	}
}

func TestALargeNetworkLeavesAHungRelayWithinASecond(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 10)
		c, preferred := newClient(t, network, mocks, Options{})
		must[any](t)(nil, claim(t, c))
		c.signed.noteEpoch(&pb.Epoch{Params: protocol.DefaultParams()}, 100_000)
		preferred[0].paused.Store(true)
		must[any](t)(nil, claimWithin(t, c, time.Second))
	})
}

func TestAHedgeTriesOpenConnectionsFirstAndWaitsForNoneThatHangs(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		for _, m := range preferred[3:] {
			must[*pb.GetStatusResponse](t)(c.At(m.id).GetStatus(t.Context(), new(pb.GetStatusRequest)))
		}
		preferred[0].paused.Store(true)
		preferred[3].paused.Store(true)
		dials := total(mocks, dialsOf)
		must[any](t)(nil, claimWithin(t, c, 3*schedule.LeastDelay))
		if dials = total(mocks, dialsOf) - dials; dials > 0 {
			t.Errorf("it made %d dials", dials)
		}
	})
}

// One slow answer is all that an election leaves. Then the home refuses, and the next two keepers are in a site that is lost.
func TestACrowdGetsPastALostSiteSoonAfterAnElection(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		for _, m := range mocks {
			m.delay.Store(int64(3 * time.Second))
		}
		must[any](t)(nil, claim(t, c))
		for _, m := range mocks {
			m.delay.Store(0)
		}
		c.signed.noteEpoch(&pb.Epoch{Params: protocol.DefaultParams()}, 4000)
		time.Sleep(schedule.MostLost * schedule.LostEvery)
		preferred[0].cutOff.Store(true)
		preferred[1].cut.Store(true)
		preferred[2].cut.Store(true)
		must[any](t)(nil, claimWithin(t, c, 5*schedule.LeastDelay))
	})
}

func TestAClientWithNoHedgeLeftStillLeavesAServerThatHangs(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		for range schedule.MostLost {
			c.route.memory.Budget.Take(time.Now())
		}
		preferred[0].paused.Store(true)
		must[any](t)(nil, claimWithin(t, c, 3*schedule.LeastDelay))
	})
}

// The machine of a frozen relay accepts the dial, and the handshake hangs. Before that, answers were slow for the keepers' queue.
func TestACrowdGetsPastSeveralFrozenRelays(t *testing.T) {
	for frozen, within := range map[int]time.Duration{2: 10 * time.Second, 4: 18 * time.Second, 6: 36 * time.Second} {
		t.Run(fmt.Sprint(frozen), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startRelays(t, 15)
				c, preferred := newClient(t, network, mocks, Options{Patience: time.Hour})
				must[any](t)(nil, claim(t, c))
				c.signed.noteEpoch(&pb.Epoch{Params: protocol.DefaultParams()}, 100_000)
				c.route.memory.Pace = schedule.Pace{}
				c.route.memory.Pace.Note(1500*time.Millisecond, true)
				for _, m := range preferred[:frozen] {
					m.stuck.Store(1)
					m.handshake = 10 * time.Minute
				}
				must[any](t)(nil, claimWithin(t, c, within))
			})
		})
	}
}

// A leader that is cut off holds the call and answers probes. During the election, the others have no room for the key.
func TestACopyThatFindsNoRoomDuringAnElectionIsSoonRepeated(t *testing.T) {
	for _, busy := range []int{1, 4} {
		t.Run(fmt.Sprint(busy), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startMocks(t, 5)
				c, preferred := newClient(t, network, mocks, Options{})
				settle(t, c)
				electedAt := time.Now().Add(550 * time.Millisecond)
				preferred[0].onClaim = func(ctx context.Context) error {
					<-ctx.Done()
					return ctx.Err()
				}
				for _, m := range preferred[1 : 1+busy] {
					m.onClaim = func(context.Context) error {
						if time.Now().After(electedAt) {
							return nil
						}
						return refuse(&pb.Refusal{Reason: pb.Reason_REASON_OVERLOADED, RetryAfterMs: 100})
					}
				}
				dials := total(mocks, dialsOf)
				must[any](t)(nil, claimWithin(t, c, 3*schedule.LeastDelay))
				if dials = total(mocks, dialsOf) - dials; dials != 1 {
					t.Errorf("it made %d dials", dials)
				}
			})
		})
	}
}

func TestAClientThatHasJustMovedLeavesARefusalForAnOpenConnection(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		must[*pb.GetStatusResponse](t)(c.At(preferred[3].id).GetStatus(t.Context(), new(pb.GetStatusRequest)))
		preferred[0].cutOff.Store(true)
		preferred[1].cutOff.Store(true)
		must[any](t)(nil, claimWithin(t, c, schedule.LeastDelay))
	})
}

func TestAnOpenConnectionDoesNotLeadACallBackToAKeeperThatRefusedIt(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		must[*pb.GetStatusResponse](t)(c.At(preferred[0].id).GetStatus(t.Context(), new(pb.GetStatusRequest)))
		for _, m := range preferred[:2] {
			m.onClaim = func(context.Context) error {
				return refuse(&pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE, RetryAfterMs: 2000})
			}
		}
		if err := claim(t, c); err != nil || preferred[0].claims.Load() != 1 {
			t.Errorf("the first keeper was asked %d times: %v", preferred[0].claims.Load(), err)
		}
	})
}
