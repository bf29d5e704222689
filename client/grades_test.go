package client

import (
	"context"
	"testing"
	"time"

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

func TestKeeperThatAnswersProbesAndIsSlowOnCallsIsLeft(t *testing.T) {
	for name, test := range map[string]struct {
		delay time.Duration
		calls int32
	}{
		"a little late each time": {1800 * time.Millisecond, 2},
		"very late once":          {20 * time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startMocks(t, 3)
				c, preferred := newClient(t, network, mocks, Options{})
				preferred[0].onClaim = answerAfter(test.delay)
				start := time.Now()
				for range 10 {
					if err := claim(t, c); err != nil {
						t.Fatal(err)
					}
				}
				if got := preferred[0].claims.Load(); got != test.calls || time.Since(start) > 6*time.Second {
					t.Errorf("it got %d calls, want %d, and ten took %v of virtual time", got, test.calls, time.Since(start))
				}
			})
		})
	}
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

func TestClientThatIsShortOfCoresBlamesNoKeeperUntilThatIsOver(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		c, _ := newClient(t, network, mocks, Options{})
		g := c.guard(t.Context(), c.choose(nil, false), 0, false)
		g.release()
		time.Sleep(5 * time.Second)
		for _, step := range []struct{ timerLate, want time.Duration }{
			{400 * time.Millisecond, 0},
			{50 * time.Millisecond, time.Second},
			{0, 5 * time.Second},
		} {
			c.cluster.own.measure(time.Now().Add(-step.timerLate))
			if got := g.lateness(); got != step.want {
				t.Errorf("after a timer %v late, the keeper is blamed for %v of 5s, want %v", step.timerLate, got, step.want)
			}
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
	virtual(t, func(t *testing.T) {
		const wait = 5 * time.Second
		network, mocks := startMocks(t, 3)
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

func TestLongPollLeavesAKeeperThatAnotherCallHasFoundSilent(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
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

func TestCallsAreNotPassedAroundWhenEveryKeeperIsSlow(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		for _, m := range mocks {
			m.onClaim = answerAfter(3500 * time.Millisecond)
		}
		c, _ := newClient(t, network, mocks, Options{})
		for range 10 {
			if err := claim(t, c); err != nil {
				t.Fatal(err)
			}
		}
		if total(mocks, claimsOf) != 11 || total(mocks, dialsOf) != 2 {
			t.Errorf("ten calls took %d posts and %d dials", total(mocks, claimsOf), total(mocks, dialsOf))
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
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].onClaim, preferred[1].onClaim = overload, overload
		for range 3 {
			if err := claim(t, c); err != nil {
				t.Fatal(err)
			}
		}
		if preferred[2].claims.Load() != 3 || total(mocks, claimsOf) != 5 {
			t.Errorf("the free keeper got %d of %d posts", preferred[2].claims.Load(), total(mocks, claimsOf))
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
		for i := 2; i < len(attempts); i++ {
			if gap := attempts[i].Start.Sub(attempts[i-1].End); gap < time.Second {
				t.Errorf("attempt %d came %v after a refusal that asked for 1s", i+1, gap)
			}
		}
	})
}
