package client

import (
	"fmt"
	"testing"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// poll asks one keeper, as Watch does before it has two give the answer.
func poll(t *testing.T, c *Client, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	return c.watching(r)(t.Context(), c)
}

type pollFunc func(*testing.T, *Client, *pb.WatchRequest) (*pb.WatchResponse, error)

// byPollAndWatch runs a test in virtual time with one keeper's poll, and with all of Watch, which may take secondWord longer.
func byPollAndWatch(t *testing.T, secondWord time.Duration, test func(t *testing.T, poll pollFunc, slack time.Duration)) {
	watch := func(t *testing.T, c *Client, r *pb.WatchRequest) (*pb.WatchResponse, error) {
		return c.Watch(t.Context(), r)
	}
	t.Run("poll", func(t *testing.T) { virtual(t, func(t *testing.T) { test(t, poll, 0) }) })
	t.Run("Watch", func(t *testing.T) { virtual(t, func(t *testing.T) { test(t, watch, secondWord) }) })
}

// settle makes a client's first call, and waits until its check of the roster has left no other connection.
func settle(t *testing.T, c *Client) {
	must[*pb.WatchResponse](t)(poll(t, c, new(pb.WatchRequest)))
	time.Sleep(2 * silenceLimit)
}

// The keeper learns of the challenge in one burst and passes it on in the next. Both polls end within their wait, so neither is late.
func TestStarvedKeeperHoldsNoChallengePastTheSeal(t *testing.T) {
	const work = 5 * time.Second
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		preferred[0].delay.Store(int64(1800 * time.Millisecond))
		start := time.Now()
		for range 2 {
			must[*pb.WatchResponse](t)(c.Watch(t.Context(), &pb.WatchRequest{WaitMs: 2000}))
		}
		must[any](t)(nil, claim(t, c))
		if took := time.Since(start); took >= work {
			t.Errorf("beside four idle keepers, the claim was taken %v after the challenge", took)
		}
	})
}

func TestStarvedKeeperHoldsNoClaim(t *testing.T) {
	const work = 5 * time.Second
	for starved := 1; starved <= 2; starved++ {
		t.Run(fmt.Sprint(starved, " starved"), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startMocks(t, 5)
				c, preferred := newClient(t, network, mocks, Options{})
				for _, m := range preferred[:starved] {
					m.onClaim = answerAfter(work)
					m.delay.Store(int64(800 * time.Millisecond))
				}
				start := time.Now()
				if err := claim(t, c); err != nil || time.Since(start) >= work || total(preferred[starved:], claimsOf) != 1 || preferred[1].claims.Load() > 1 {
					t.Errorf("a claim took %v, and the other keepers got it %d times: %v", time.Since(start), total(preferred[1:], claimsOf), err)
				}
			})
		})
	}
}

func TestStarvedKeeperIsLeftBeforeItHasAnsweredTheCall(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		preferred[0].delay.Store(int64(1800 * time.Millisecond))
		must[any](t)(nil, claim(t, c))
		time.Sleep(100 * time.Millisecond)
		if err := claim(t, c); err != nil || preferred[0].claims.Load() != 0 || preferred[1].claims.Load() != 2 {
			t.Errorf("it got %d claims, and the next keeper %d: %v", preferred[0].claims.Load(), preferred[1].claims.Load(), err)
		}
	})
}

func TestKeepersThatAreAllSlowAreRacedOnceInEachSpell(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		for spell := range 2 {
			dials, copies := total(mocks, dialsOf), total(preferred[1:], claimsOf)
			for _, m := range mocks {
				m.delay.Store(int64(1800 * time.Millisecond))
			}
			for range 20 {
				must[any](t)(nil, claim(t, c))
			}
			time.Sleep(silenceLimit)
			if dials = total(mocks, dialsOf) - dials; dials != 2 || total(preferred[1:], claimsOf)-copies > 2 {
				t.Errorf("spell %d took %d dials, and other keepers got %d claims", spell, dials, total(preferred[1:], claimsOf))
			}
			preferred[0].delay.Store(0)
			must[any](t)(nil, claim(t, c))
		}
	})
}

func TestStarvedKeeperIsLeftAfterALatePoll(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		for _, test := range []struct {
			delay time.Duration
			home  *mock
		}{{2200 * time.Millisecond, preferred[0]}, {2300 * time.Millisecond, preferred[1]}} {
			preferred[0].delay.Store(int64(test.delay))
			must[*pb.WatchResponse](t)(poll(t, c, &pb.WatchRequest{WaitMs: 2000}))
			time.Sleep(100 * time.Millisecond)
			if home := c.route.current(); home.id != test.home.id {
				t.Errorf("after a poll of %v the client is at keeper %d", test.delay, home.id)
			}
		}
	})
}

// Watch asks again after its poll, and a keeper that is as slow over that question is left for it.
func TestWatchLeavesNoKeeperWhosePollAloneIsNearlyLate(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		preferred[0].delay.Store(int64(2200 * time.Millisecond))
		time.AfterFunc(2199*time.Millisecond, func() { preferred[0].delay.Store(0) })
		must[*pb.WatchResponse](t)(c.Watch(t.Context(), &pb.WatchRequest{WaitMs: 2000}))
		time.Sleep(100 * time.Millisecond)
		if home := c.route.current(); home.id != preferred[0].id {
			t.Errorf("the client is at keeper %d", home.id)
		}
	})
}

// pollLate has a settled client's keeper answer a poll late enough to start a race.
func pollLate(t *testing.T, c *Client, home *mock) {
	home.delay.Store(int64(2900 * time.Millisecond))
	must[*pb.WatchResponse](t)(c.Watch(t.Context(), &pb.WatchRequest{WaitMs: 2000}))
}

func TestSlowKeeperIsNotLeftForAnOverloadedOne(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		preferred[1].refusesWatch.Store(true)
		pollLate(t, c, preferred[0])
		time.Sleep(time.Second)
		if home := c.route.current(); home.id != preferred[2].id {
			t.Errorf("the client is at keeper %d, and only %d is sound", home.id, preferred[2].id)
		}
	})
}

func TestCloseDuringARaceLeavesNoConnection(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		preferred[1].delay.Store(int64(100 * time.Millisecond))
		pollLate(t, c, preferred[0])
		time.Sleep(50 * time.Millisecond)
		c.Close()
		time.Sleep(time.Second)
		if live := total(mocks, liveOf); live != 0 {
			t.Errorf("%d connections are open", live)
		}
	})
}
