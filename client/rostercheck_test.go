package client

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// dialsBesideRoster counts a client's dials, but for the one to each other keeper that asks for the roster.
func dialsBesideRoster(mocks []*mock) int32 { return total(mocks, dialsOf) - int32(len(mocks)-1) }

// skipRosterCheck makes a client one whose first call is long past. That call's dials to every keeper would hide others.
func skipRosterCheck(c *Client) {
	checks := &c.cluster.confirmation
	checks.first.Do(func() {
		checks.done = make(chan struct{})
		checks.nextAt.Store(new(time.Now().Add(reconfirmEvery)))
		close(checks.done)
	})
}

// firstAndLater plays a test with a client's first call, which dials each other keeper for the roster, and with a later one.
func firstAndLater(t *testing.T, test func(t *testing.T, prepare func(*Client), rosterDials int32)) {
	t.Run("first call", func(t *testing.T) { virtual(t, func(t *testing.T) { test(t, func(*Client) {}, 1) }) })
	t.Run("later call", func(t *testing.T) { virtual(t, func(t *testing.T) { test(t, skipRosterCheck, 0) }) })
}

// remove has the keepers that stay show a roster without the others.
func remove(network *pb.Network, staying []*mock) {
	var keepers []*pb.Keeper
	for _, k := range network.GetKeepers() {
		for _, m := range staying {
			if m.id == k.GetId() {
				keepers = append(keepers, k)
			}
		}
	}
	for _, m := range staying {
		m.roster = signedRoster(network, 2, keepers...)
	}
}

func TestARemovedKeeperIsNotBelieved(t *testing.T) {
	for _, size := range []struct {
		keepers, removed int
		delay            time.Duration
	}{{2, 1, time.Second}, {3, 1, time.Second}, {5, 2, time.Second}, {3, 2, schedule.LeastDelay / 2}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startMocks(t, size.keepers)
				c, preferred := newClient(t, network, mocks, Options{})
				present := preferred[size.removed:]
				remove(network, present)
				for _, m := range present {
					m.delay.Store(int64(size.delay))
				}
				must[any](t)(nil, claim(t, c))
				if taken := total(preferred[:size.removed], claimsOf); taken > 0 || total(present, claimsOf) == 0 {
					t.Errorf("removed keepers got %d claims", taken)
				}
				time.Sleep(silenceLimit)
			})
		})
	}
}

func TestAKeeperThatHidesItsRemovalIsLeft(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		remove(network, preferred[1:])
		for _, m := range preferred[1:] {
			m.cutOff.Store(true)
		}
		must[any](t)(nil, claim(t, c))
		for _, m := range preferred[1:] {
			m.cutOff.Store(false)
		}
		time.Sleep(reconfirmEvery)
		must[any](t)(nil, claim(t, c))
		time.Sleep(time.Second)
		if protocol.FindKeeper(c.Keepers(), preferred[0].id) != nil {
			t.Errorf("the client still follows %v", c.Keepers())
		}
	})
}

func TestAskingAllKeepersCostsOneDialEachAndLittleTime(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[4].paused.Store(true)
		start := time.Now()
		for range 20 {
			must[any](t)(nil, claim(t, c))
		}
		if took := time.Since(start); took > schedule.LeastDelay {
			t.Errorf("a paused keeper cost %v of virtual time", took)
		}
		time.Sleep(2 * silenceLimit)
		for i, m := range preferred[:4] {
			if dials, open := m.dials.Load(), m.live.Load(); dials != 1 || (open > 0) != (i == 0) {
				t.Errorf("choice %d was dialled %d times, and has %d connections open", i, dials, open)
			}
		}
	})
}

func TestAHostAsksASecondKeeperWithNoSecondDial(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{})
		request := &pb.WatchRequest{Host: make([]byte, 32)}
		must[*pb.WatchResponse](t)(c.Watch(t.Context(), request))
		time.Sleep(2 * time.Second)
		second := c.choices(true)[1].id
		must[*pb.WatchResponse](t)(c.Via(second).Watch(t.Context(), request))
		time.Sleep(2 * silenceLimit)
		for i, m := range preferred {
			if dials, open := m.dials.Load(), m.live.Load(); dials != 1 || (open > 0) != (i == 0 || m.id == second) {
				t.Errorf("choice %d was dialled %d times, and has %d connections open", i, dials, open)
			}
		}
	})
}

// timeOfLookUps returns the virtual time of the slowest of some look-ups, made once a client's first two keepers hang.
func timeOfLookUps(t *testing.T, earlier int) (slowest time.Duration) {
	c, first, others := liarFirst(t)
	for _, m := range append(others, first) {
		m.says(new(pb.GetEpochResponse))
	}
	for i := range earlier + 3 {
		first.paused.Store(i >= earlier)
		others[0].paused.Store(i >= earlier)
		start := time.Now()
		must[*pb.GetEpochResponse](t)(c.GetEpoch(t.Context(), new(pb.GetEpochRequest)))
		slowest = max(slowest, time.Since(start))
	}
	return slowest
}

func TestTwoKeepersThatHangCostALookUpLessThanASecond(t *testing.T) {
	virtual(t, func(t *testing.T) {
		for _, earlier := range []int{0, 3} {
			if took := timeOfLookUps(t, earlier); took >= time.Second {
				t.Errorf("after %d look-ups, one took %v", earlier, took)
			}
		}
	})
}
