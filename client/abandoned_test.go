package client

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func claimWithin(t *testing.T, c *Client, deadline time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), deadline)
	defer cancel()
	_, err := c.PostClaim(ctx, new(pb.PostClaimRequest))
	return err
}

func TestShortDeadlinesKeepNoClientWithServersThatHang(t *testing.T) {
	testmode.Full(t)
	for _, relays := range []bool{false, true} {
		for hung, leftAfter := range map[int]time.Duration{1: 2500 * time.Millisecond, 2: 5500 * time.Millisecond} {
			for _, deadline := range []time.Duration{100 * time.Millisecond, time.Second, 2 * time.Second, 5 * time.Second} {
				for _, busy := range []bool{false, true} {
					t.Run(fmt.Sprintf("relays %v, %d hung, deadline %v, busy %v", relays, hung, deadline, busy), func(t *testing.T) {
						virtual(t, func(t *testing.T) { leaveHungServers(t, relays, hung, leftAfter, deadline, busy) })
					})
				}
			}
		}
	}
}

// leaveHungServers makes one call after the hang, or call after call if busy is set.
func leaveHungServers(t *testing.T, relays bool, hung int, leftAfter, deadline time.Duration, busy bool) {
	network, mocks := startServers(t, 5, relays)
	c, preferred := newClient(t, network, mocks, Options{})
	must[any](t)(nil, claim(t, c))
	synctest.Wait()
	for _, m := range preferred[:hung] {
		m.cut.Store(true)
	}
	dials, movedBy := total(preferred[hung:], dialsOf), time.Now().Add(leftAfter+time.Millisecond)
	_ = claimWithin(t, c, deadline)
	for busy && time.Now().Before(movedBy) && claimWithin(t, c, deadline) != nil {
		synctest.Wait()
	}
	time.Sleep(time.Until(movedBy))
	if err := claimWithin(t, c, deadline); err != nil {
		t.Errorf("%v after the first call: %v", leftAfter, err)
	}
	if dials = total(preferred[hung:], dialsOf) - dials; dials != 1 {
		t.Errorf("the sound ones got %d dials", dials)
	}
}

// A comparison reaches only two rivals while a handshake is pending.
func TestRareShortCallsLeaveARelayWhoseDialRunsOut(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 4)
		c, preferred := newClient(t, network, mocks, Options{})
		for _, m := range preferred[:3] {
			m.handshake = 2 * schedule.Limit
		}
		for range 2 {
			_ = claimWithin(t, c, time.Second)
			time.Sleep(2 * schedule.Limit)
		}
		must[any](t)(nil, claimWithin(t, c, time.Second))
	})
}

func TestShortDeadlinesCostOneDialWhileAKeeperAnswersProbes(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].onClaim = answerAfter(time.Minute)
		must[*pb.WatchResponse](t)(c.Watch(t.Context(), new(pb.WatchRequest)))
		synctest.Wait()
		dials, probes := total(mocks, dialsOf), preferred[0].probes.Load()
		const seconds = 20
		for range seconds * 10 {
			_ = claimWithin(t, c, time.Second/10)
		}
		dials, probes = total(mocks, dialsOf)-dials, preferred[0].probes.Load()-probes
		if dials > 1 || probes > seconds || preferred[0].claims.Load() > 10 {
			t.Errorf("%d s of calls took %d dials and %d probes", seconds, dials, probes)
		}
	})
}

func TestCloseEndsTheComparisonOfAnAbandonedCall(t *testing.T) {
	for _, closeAfter := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second, 4 * time.Second} {
		t.Run(closeAfter.String(), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startRelays(t, 5)
				for _, m := range mocks {
					m.cut.Store(true)
				}
				c, preferred := newClient(t, network, mocks, Options{})
				time.AfterFunc(closeAfter, c.Close)
				start := time.Now()
				_ = claimWithin(t, c, time.Second/2)
				// A call that is under way at Close goes on to the second relay, or further if Close gets to that one after it.
				rivals := slices.DeleteFunc(preferred[2:], func(m *mock) bool { return m.id == c.route.current().id })
				time.Sleep(closeAfter - time.Since(start))
				synctest.Wait()
				dials := total(rivals, dialsOf)
				time.Sleep(time.Minute)
				if dials = total(rivals, dialsOf) - dials; dials > 0 {
					t.Errorf("rivals got %d dials after Close", dials)
				}
			})
		})
	}
}

func TestCloseDropsTheConnectionOnWhichAnAbandonedCallsProbeWaits(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		if !mocks[0].speaksFrames() {
			return // HTTP/2 counts a cancelled call as under way until a ping is answered
		}
		c, _ := newClient(t, network, mocks, Options{})
		must[any](t)(nil, claim(t, c))
		mocks[0].cut.Store(true)
		_ = claimWithin(t, c, 2*time.Second)
		c.Close()
		synctest.Wait()
		if c.route.current().connected() {
			t.Error("it is still open")
		}
	})
}

func TestShortCallsLeaveAServerThatGivesOnlyItsStatus(t *testing.T) {
	const deadline = 2 * time.Second
	for _, relays := range []bool{false, true} {
		t.Run(fmt.Sprint("relays ", relays), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startServers(t, 3, relays)
				c, preferred := newClient(t, network, mocks, Options{})
				preferred[0].onClaim = dropCall
				for start := time.Now(); claimWithin(t, c, deadline) != nil; {
					if time.Since(start) > schedule.Limit+deadline {
						t.Fatal("the client has stayed")
					}
				}
			})
		})
	}
}

func TestShortCallsLeaveAKeeperThatAnswersOnlySome(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].onClaim = answerAfter(5500 * time.Millisecond)
		const calls = 40
		for i := range calls {
			must[any](t)(nil, claimWithin(t, c, time.Duration(2+i%5)*time.Second))
		}
		if posts := total(mocks, claimsOf); posts != calls+1 {
			t.Errorf("%d calls took %d posts", calls, posts)
		}
	})
}
