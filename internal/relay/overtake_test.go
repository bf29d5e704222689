package relay

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

func TestOnlyAKeeperThatAMajorityOvertakesLosesItsBatches(t *testing.T) {
	const quick, never = 100 * time.Millisecond, time.Hour
	for name, test := range map[string]struct {
		// others is how long each other keeper takes over a later batch.
		others          []time.Duration
		strangers, lost bool
	}{
		"the others are quick":     {others: []time.Duration{quick, quick, quick, never}, lost: true},
		"only two others are":      {others: []time.Duration{quick, quick, never, never}},
		"all are about as slow":    {others: []time.Duration{2 * time.Second, 2 * time.Second, 2 * time.Second, 2 * time.Second}},
		"an election holds up all": {others: []time.Duration{never, never, never, never}},
		"the posts are strangers'": {others: []time.Duration{quick, quick, quick, quick}, strangers: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, keepers := new(Relay), make([]*uplink, 1+len(test.others))
				for i := range keepers {
					keepers[i] = &uplink{life: t.Context()}
					keepers[i].endCalls(nil)
				}
				r.keepers.Store(&keepers)
				r.state.Store(new(state))
				l, late := &batcher{relay: r, kind: envelope.Opening, known: !test.strangers}, keepers[0]
				batch, _, _ := l.compare(late)
				time.Sleep(quick)
				for i, took := range test.others {
					_, answered, _ := l.compare(keepers[1+i])
					time.AfterFunc(took, answered)
				}
				time.Sleep(schedule.LeastDelay - 2*quick)
				if batch.Err() != nil {
					t.Error("it lost the batch too soon")
				}
				time.Sleep(3 * time.Second)
				lost := errors.Is(context.Cause(batch), errOvertaken)
				if lost != test.lost || r.passedOver(late) != test.lost || lost && r.leastBusy() == late {
					t.Errorf("it lost the batch: %v; it is passed over: %v", lost, r.passedOver(late))
				}
				time.Sleep(slowFor)
				if test.lost && r.passedOver(late) {
					t.Error("it is passed over for good")
				}
			})
		})
	}
}

// probedKeeper gives its status after a delay.
type probedKeeper struct {
	api.RecordServiceClient
	delay           atomic.Int64
	applied         uint64
	unready, behind atomic.Bool
	leader          atomic.Uint64
}

func (k *probedKeeper) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	wake.Sleep(ctx, time.Duration(k.delay.Load()), nil)
	applied := uint64(time.Now().UnixMilli())
	if k.behind.Load() {
		applied -= 750
	}
	k.applied = max(k.applied, applied)
	return &pb.GetStatusResponse{Ready: !k.unready.Load(), Applied: k.applied, Leader: k.leader.Load(), Term: k.leader.Load()}, ctx.Err()
}

// probeFive has a relay probe five keepers, of which the first leads, and returns between two rounds.
func probeFive(t *testing.T) (*Relay, []*uplink, []probedKeeper) {
	r, uplinks, keepers := new(Relay), make([]*uplink, 5), make([]probedKeeper, 5)
	r.state.Store(new(state))
	for i := range uplinks {
		keepers[i].leader.Store(1)
		uplinks[i] = &uplink{id: uint64(i + 1), life: t.Context(), record: &keepers[i]}
		uplinks[i].endCalls(nil)
	}
	r.keepers.Store(&uplinks)
	for _, u := range uplinks {
		go func() {
			for wake.Sleep(t.Context(), probeEvery, nil) {
				r.compareProbe(t.Context(), u)
			}
		}()
	}
	time.Sleep(time.Second + probeEvery*3/4)
	return r, uplinks, keepers
}

func TestALeaderLosesItsCallsOnceOthersServeUnderAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, uplinks, keepers := probeFive(t)
		leaders, followers := uplinks[0].calls.Load(), uplinks[4].calls.Load()
		for i := 1; i < 4; i++ {
			keepers[i].leader.Store(2)
		}
		time.Sleep(probeEvery)
		if leaders.Err() == nil || followers.Err() != nil {
			t.Errorf("the old leader's calls end with %v, and those of a follower that has yet to hear with %v", leaders.Err(), followers.Err())
		}
	})
}

func TestFrozenKeepersLoseTheirCallsWhileTheOthersElect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, uplinks, keepers := probeFive(t)
		frozen := []*calls{uplinks[0].calls.Load(), uplinks[1].calls.Load()}
		for i := range keepers {
			if i < len(frozen) {
				keepers[i].delay.Store(int64(time.Minute))
			}
			keepers[i].unready.Store(true)
		}
		time.Sleep(probeEvery + 2*schedule.LeastDelay)
		for i, calls := range frozen {
			if calls.Err() == nil || !r.passedOver(uplinks[i]) || r.leastBusy() == uplinks[i] {
				t.Errorf("keeper %d still gets calls", i+1)
			}
		}
	})
}

// unreadKeeper's answer lies unread, since the relay gets no core until after the probe's limit.
type unreadKeeper struct {
	api.RecordServiceClient
	over time.Duration
}

func (k unreadKeeper) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	time.Sleep(silenceLimit + k.over)
	return nil, connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
}

func TestAStarvedRelayTakesNoKeeperForSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for over, want := range map[time.Duration]bool{0: true, time.Second: false} {
			u := &uplink{record: unreadKeeper{over: over}}
			if silent := u.probe(t.Context()); silent != want || (u.condition() == unreachable) != want {
				t.Errorf("a relay that runs %v late takes it for silent: %v", over, silent)
			}
		}
	})
}

func TestAKeeperThatAloneStopsServingSoonLosesItsCalls(t *testing.T) {
	stall := func(k *probedKeeper) { k.delay.Store(int64(time.Second)) }
	cutOff := func(k *probedKeeper) { k.unready.Store(true) }
	lag := func(k *probedKeeper) { k.behind.Store(true) }
	for name, test := range map[string]struct {
		fault  func(*probedKeeper)
		faulty int
	}{
		"one lags": {lag, 1}, "most lag": {lag, 3},
		"one stalls": {stall, 1}, "one is cut off": {cutOff, 1}, "most stall": {stall, 3}, "all elect": {cutOff, 5},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, uplinks, keepers := probeFive(t)
				calls := uplinks[0].calls.Load()
				for i := range test.faulty {
					test.fault(&keepers[i])
				}
				time.Sleep(700 * time.Millisecond)
				if lost := calls.Err() != nil; lost != (test.faulty == 1) {
					t.Errorf("it has lost its calls: %v", lost)
				}
			})
		})
	}
}
