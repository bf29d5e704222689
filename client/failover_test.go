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
)

func answerAfter(d time.Duration) func(context.Context) error {
	return func(context.Context) error {
		time.Sleep(d)
		return nil
	}
}

func overload(context.Context) error {
	return refuse(&pb.Refusal{Reason: pb.Reason_REASON_OVERLOADED, RetryAfterMs: 1000})
}

func TestSlowHandshakeDoesNotTieAClientToAKeeperThatRefuses(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].handshake = 1800 * time.Millisecond
		preferred[0].cutOff.Store(true)
		start := time.Now()
		if err := claim(t, c); err != nil || time.Since(start) > 6*time.Second {
			t.Errorf("after %v of virtual time: %v", time.Since(start), err)
		}
	})
}

func TestEachPausedKeeperIsLeftAsSoonAsTheFirst(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{})
		for _, m := range preferred[:3] {
			if err := claim(t, c); err != nil || m.claims.Load() == 0 {
				t.Fatalf("keeper %d got no claim: %v", m.id, err)
			}
			m.paused.Store(true)
			start := time.Now()
			if err := claim(t, c); err != nil || time.Since(start) > 3*time.Second {
				t.Errorf("it left keeper %d after %v of virtual time: %v", m.id, time.Since(start), err)
			}
		}
	})
}

func TestLongPollDoesNotWaitOutASecondKeeperThatIsGone(t *testing.T) {
	byPollAndWatch(t, loneWait, func(t *testing.T, poll pollFunc, slack time.Duration) {
		const wait = 5 * time.Second
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		for _, m := range preferred[:2] {
			must[*pb.GetStatusResponse](t)(c.At(m.id).GetStatus(t.Context(), new(pb.GetStatusRequest)))
			m.paused.Store(true)
		}
		start := time.Now()
		_, err := poll(t, c, &pb.WatchRequest{WaitMs: wait.Milliseconds()})
		if err != nil || time.Since(start) > wait+6*time.Second+slack {
			t.Errorf("after %v of virtual time: %v", time.Since(start), err)
		}
	})
}

func TestLongPollLeavesAKeeperThatAnotherCallHasFoundSilent(t *testing.T) {
	byPollAndWatch(t, loneWait, func(t *testing.T, poll pollFunc, slack time.Duration) {
		network, mocks := startMocks(t, 2)
		c, preferred := newClient(t, network, mocks, Options{})
		must[*pb.WatchResponse](t)(poll(t, c, new(pb.WatchRequest)))
		preferred[0].paused.Store(true)
		go func() { _ = claim(t, c) }()
		start := time.Now()
		_, err := poll(t, c, &pb.WatchRequest{WaitMs: 25_000})
		if err != nil || time.Since(start) > 3*time.Second+slack {
			t.Errorf("after %v of virtual time: %v", time.Since(start), err)
		}
	})
}

// The two tests above leave one keeper, whose word alone comes later. With a second, all of Watch keeps their limits.
func TestWatchDoesNotWaitOutKeepersThatAreGone(t *testing.T) {
	virtual(t, func(t *testing.T) {
		const wait = 5 * time.Second
		network, mocks := startMocks(t, 4)
		c, preferred := newClient(t, network, mocks, Options{})
		for _, m := range preferred[:2] {
			must[*pb.GetStatusResponse](t)(c.At(m.id).GetStatus(t.Context(), new(pb.GetStatusRequest)))
			m.paused.Store(true)
		}
		start := time.Now()
		_, err := c.Watch(t.Context(), &pb.WatchRequest{WaitMs: wait.Milliseconds()})
		if err != nil || time.Since(start) > wait+6*time.Second {
			t.Errorf("after %v of virtual time: %v", time.Since(start), err)
		}
	})
}

func TestWatchLeavesAKeeperThatAnotherCallHasFoundSilent(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		must[*pb.WatchResponse](t)(c.Watch(t.Context(), new(pb.WatchRequest)))
		preferred[0].paused.Store(true)
		go func() { _ = claim(t, c) }()
		start := time.Now()
		_, err := c.Watch(t.Context(), &pb.WatchRequest{WaitMs: 25_000})
		if err != nil || time.Since(start) > 3*time.Second {
			t.Errorf("after %v of virtual time: %v", time.Since(start), err)
		}
	})
}

func TestCallStaysWithASlowKeeperWhenThereIsNoOther(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		mocks[0].onClaim = answerAfter(20 * time.Second)
		c, _ := newClient(t, network, mocks, Options{})
		if err := claim(t, c); err != nil || mocks[0].claims.Load() != 1 {
			t.Errorf("the claim was sent %d times: %v", mocks[0].claims.Load(), err)
		}
	})
}

func TestOverloadedKeepersAreLeftForOneThatIsFree(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{Patience: time.Minute})
		// A keeper is left at its first refusal after the stay, so all its earlier ones lie within that.
		start := time.Now()
		since, refused := start, start
		for i, stay := range []time.Duration{4 * time.Second, 8 * time.Second} {
			preferred[i].onClaim = func(ctx context.Context) error {
				if preferred[i].claims.Load() == 1 {
					since = refused
				} else if refused.Sub(since) > stay {
					t.Errorf("choice %d is asked again after %v of refusals", i, refused.Sub(since))
				}
				refused = time.Now()
				return overload(ctx)
			}
		}
		for range 3 {
			if err := claim(t, c); err != nil {
				t.Fatal(err)
			}
		}
		if preferred[2].claims.Load() != 3 || dialsBesideRoster(mocks) != 3 {
			t.Errorf("the free keeper got %d posts, after %d dials", preferred[2].claims.Load(), dialsBesideRoster(mocks))
		}
		// It stays for 4 s and then for 8 s, and leaves each keeper at its next refusal. Those two
		// refusals, and the post to the free keeper, each come after a pause of up to 1.5 s.
		if took := time.Since(start); took > 16500*time.Millisecond || total(mocks, claimsOf) > 17 {
			t.Errorf("it took %d posts and %v of virtual time", total(mocks, claimsOf), took)
		}
	})
}

func TestAnImpatientClientAlsoLeavesAnOverloadedKeeper(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{Patience: 1500 * time.Millisecond})
		preferred[0].onClaim = overload
		if err := claim(t, c); err != nil {
			t.Error(err)
		}
	})
}

func TestOverloadOfTheOnlyKeeperIsWaitedOutFromTheFirstRefusal(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		mocks[0].onClaim = func(ctx context.Context) error {
			if mocks[0].claims.Load() > 1 {
				return nil
			}
			return overload(ctx)
		}
		c, _ := newClient(t, network, mocks, Options{})
		start := time.Now()
		if err := claim(t, c); err != nil || mocks[0].claims.Load() != 2 || time.Since(start) < time.Second {
			t.Errorf("%d posts in %v of virtual time: %v", mocks[0].claims.Load(), time.Since(start), err)
		}
	})
}

func TestOverloadOfEveryKeeperIsWaitedOut(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		for _, m := range mocks {
			m.onClaim = overload
		}
		var attempts []Attempt
		c, _ := newClient(t, network, mocks, Options{Patience: 30 * time.Second, Observe: func(a Attempt) {
			attempts = append(attempts, a)
		}})
		if err := claim(t, c); pb.ReasonOf(err) != pb.Reason_REASON_OVERLOADED || len(attempts) < 5 {
			t.Fatalf("after %d attempts: %v", len(attempts), err)
		}
		for i := 1; i < len(attempts); i++ {
			if gap := attempts[i].Start.Sub(attempts[i-1].End); gap < time.Second {
				t.Errorf("attempt %d came %v after a refusal that asked for 1s", i+1, gap)
			}
		}
	})
}

func TestOnlyTheFirstCallIsHedgedWhenAllKeepersAreSlow(t *testing.T) {
	for name, slow := range map[string]func(*mock){
		"on posts":      func(m *mock) { m.onClaim = answerAfter(20 * time.Second) },
		"on every call": func(m *mock) { m.delay.Store(int64(8 * time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			firstAndLater(t, func(t *testing.T, prepare func(*Client), rosterDials int32) {
				network, mocks := startMocks(t, 5)
				c, preferred := newClient(t, network, mocks, Options{})
				prepare(c)
				for _, m := range mocks {
					slow(m)
				}
				var dials []int32
				for call := range 10 {
					before := total(mocks, claimsOf)
					if err := claim(t, c); err != nil {
						t.Fatal(err)
					}
					// A slow keeper may read its copy of the first call only during the second.
					if posts := total(mocks, claimsOf) - before; call > 1 && posts != 1 {
						t.Errorf("call %d took %d posts", call, posts)
					}
					dials = append(dials, total(mocks, dialsOf))
				}
				// The check of the roster may carry bytes that hide a keeper's slowness from the first call.
				if dials[9] != dials[rosterDials] || dials[9] > dials[0]+rosterDials {
					t.Errorf("the client went on dialling once it knew its keeper to be slow: %v", dials)
				}
				time.Sleep(time.Second)
				if total(mocks, claimsOf) > 10+2 || preferred[0].claims.Load() != 10 || total(mocks, liveOf) != 1 {
					t.Errorf("ten calls took %d posts, and left %d connections", total(mocks, claimsOf), total(mocks, liveOf))
				}
			})
		})
	}
}

func TestKeeperThatAnswersProbesAndNeverTheCallIsLeft(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].onClaim = answerAfter(10 * time.Minute)
		start := time.Now()
		if err := claim(t, c); err != nil || time.Since(start) > schedule.Limit {
			t.Errorf("after %v of virtual time: %v", time.Since(start), err)
		}
	})
}

// A host makes several calls at once, and they must not keep each other with the keepers that are lost.
func TestEveryCallLeavesTwoKeepersThatAreCutOff(t *testing.T) {
	testmode.Full(t)
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 1))
				network, mocks := startMocks(t, 5)
				c, preferred := newClient(t, network, mocks, Options{Patience: time.Hour})
				must[*pb.WatchResponse](t)(poll(t, c, new(pb.WatchRequest)))
				preferred[0].cut.Store(true)
				preferred[1].cut.Store(true)
				election := time.Duration(random.IntN(3000)) * time.Millisecond
				for _, m := range preferred[2:] {
					m.cutOff.Store(true)
					time.AfterFunc(election, func() { m.cutOff.Store(false) })
				}
				start := time.Now()
				var calls sync.WaitGroup
				for range 1 + random.IntN(4) {
					at := time.Duration(random.IntN(6000)) * time.Millisecond
					request := &pb.WatchRequest{WaitMs: []int64{0, 1000, 4000, 25_000}[random.IntN(4)]}
					calls.Go(func() {
						time.Sleep(at)
						must[*pb.WatchResponse](t)(poll(t, c, request))
					})
				}
				err := claim(t, c)
				calls.Wait()
				if err != nil || time.Since(start) > 6*time.Second {
					t.Errorf("the last call ended after %v of virtual time: %v", time.Since(start), err)
				}
			})
		})
	}
}

func TestClientWithoutAQuorumWaitsAsItIsToldOnOneConnection(t *testing.T) {
	const told, outage = 2 * time.Second, 2 * time.Minute
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		for _, m := range mocks {
			m.onClaim = func(context.Context) error {
				return refuse(&pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE, RetryAfterMs: told.Milliseconds()})
			}
		}
		refusedAt := map[uint64]time.Time{}
		c, _ := newClient(t, network, mocks, Options{Patience: outage, Observe: func(a Attempt) {
			if gap := a.Start.Sub(refusedAt[a.Keeper]); gap < told {
				t.Errorf("keeper %d was asked again after %v", a.Keeper, gap)
			}
			refusedAt[a.Keeper] = a.End
		}})
		err := claim(t, c)
		time.Sleep(time.Second)
		if !Retryable(err) || total(mocks, claimsOf) > 2*int32(outage/told) || total(mocks, liveOf) > 1 || len(refusedAt) != len(mocks) {
			t.Errorf("%d posts to %d keepers left %d connections: %v", total(mocks, claimsOf), len(refusedAt), total(mocks, liveOf), err)
		}
	})
}

func TestRefusalsThatNameNoTimeAreRetriedEverMoreRarely(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		for _, m := range mocks {
			m.cutOff.Store(true)
		}
		c, _ := newClient(t, network, mocks, Options{Patience: time.Minute})
		if err := claim(t, c); !Retryable(err) || total(mocks, claimsOf) > 100 || total(mocks, dialsOf) > 40 {
			t.Errorf("%d posts and %d dials in a minute: %v", total(mocks, claimsOf), total(mocks, dialsOf), err)
		}
	})
}

// After an outage the record gives hosts as long again to come back, up to 30 s.
func TestClientFindsTheMajorityInTheTimeThatTheRecordGivesIt(t *testing.T) {
	testmode.Full(t)
	for _, test := range []struct {
		outage, limit time.Duration
		toldMs        int64
	}{
		{5 * time.Second, 5 * time.Second, 0},
		{5 * time.Second, 5 * time.Second, 1000},
		{time.Minute, 6 * time.Second, 1000},
	} {
		for first := range 5 {
			t.Run(fmt.Sprint(test, first), func(t *testing.T) {
				virtual(t, func(t *testing.T) {
					network, mocks := startMocks(t, 5)
					back := time.Now().Add(test.outage)
					for i, m := range mocks {
						m.onClaim = func(context.Context) error {
							if inMajority := (first+i)%5 < 3; inMajority && !time.Now().Before(back) {
								return nil
							}
							return refuse(&pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE, RetryAfterMs: test.toldMs})
						}
					}
					c, _ := newClient(t, network, mocks, Options{Patience: time.Hour})
					if err := claim(t, c); err != nil || time.Since(back) > test.limit {
						t.Errorf("%v of virtual time after the outage: %v", time.Since(back), err)
					}
				})
			})
		}
	}
}

func TestClientGoesBackToAKeeperThatServesAgain(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].cutOff.Store(true)
		for limit := time.Now().Add(2*time.Minute + time.Second); preferred[0].claims.Load() < 2; preferred[0].cutOff.Store(false) {
			if err := claim(t, c); err != nil || time.Now().After(limit) {
				t.Fatalf("still away: %v", err)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}
