package host

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// unread holds each answer that comes between two times back until the second, as a pause of the host does.
type unread struct {
	API
	record   *record
	from, to int64
}

func (u unread) Watch(ctx context.Context, q *pb.WatchRequest) (*pb.WatchResponse, error) {
	answer, err := u.API.Watch(ctx, q)
	if now := answer.GetNow(); now >= u.from && now < u.to {
		u.record.sleepUntil(u.to)
	}
	return answer, err
}

func TestAPausedHostMakesItsLastRaises(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r := timedRecord(t)
		e := r.until(working)
		r.start(0, steadyPlan(), oneCore, func(c *Config) {
			c.API = unread{c.API, r, e.GetWorkAt() + e.GetParams().GetWorkMs()/2, e.GetSealAt() - 4000}
		})
		share := r.shareOfPossible(r.settle())
		if share <= 0.95 {
			t.Errorf("after one answer was read late, the host claimed %.0f%% of its work", 100*share)
		}
	})
}

func TestHostRaisesToWhatADebitNearTheSealLeaves(t *testing.T) {
	testmode.Full(t)
	// The debit comes before the reserve raise, or between that and the safe one.
	for beforeSealMs, percent := range map[int64]int64{4000: 90, 3000: 97} {
		synctest.Test(t, func(t *testing.T) {
			r := timedRecord(t)
			e := r.until(working)
			r.start(0, steadyPlan(), oneCore)
			r.sleepUntil(e.GetSealAt() - beforeSealMs)
			covered := uint64(unitsPerMs * e.GetParams().GetWorkMs() * percent / 100)
			r.mustApply(func() ledger.Result {
				standing := r.net.View().Standing(r.net.Hosts[0].Public())
				needed := protocol.Stake(e.GetParams(), covered) - protocol.Stake(e.GetParams(), standing.GetScore())
				debit := &pb.Transfer{Host: r.net.Hosts[0].Public(), Debit: standing.GetAccount().GetBalance() - needed}
				return r.net.Order(&pb.Order{Id: "payout", Transfers: []*pb.Transfer{debit}})
			})
			score := r.settledScore()
			if score < covered*99/100 {
				t.Errorf("the funds cover a score of %d, and the host keeps %d", covered, score)
			}
		})
	}
}

func TestOneWrongReadingOfTheTimeCostsNoRaise(t *testing.T) {
	testmode.Full(t)
	for _, off := range []time.Duration{time.Hour, -time.Hour, 20 * time.Second, -20 * time.Second} {
		t.Run(off.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := timedRecord(t)
				e, misread := r.until(working), false
				r.start(0, steadyPlan(), oneCore, (&tap{after: func(_, response proto.Message) error {
					if w, ok := response.(*pb.WatchResponse); ok && !misread && w.GetNow() > e.GetSealAt()-e.GetParams().GetWorkMs()/3 {
						w.Now, misread = w.GetNow()+off.Milliseconds(), true
					}
					return nil
				}}).install)
				if share := r.shareOfPossible(r.settle()); share < 0.99 {
					t.Errorf("the host claimed %.0f%% of its work", 100*share)
				}
			})
		})
	}
}

func TestALongWaitForTheFirstPostCostsNoRaise(t *testing.T) {
	testmode.Full(t)
	for _, wait := range []time.Duration{3 * time.Second, 5 * time.Second, 20 * time.Second, 35 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r := timedRecord(t)
			r.until(working)
			r.start(0, steadyPlan(), oneCore, slowFirstPost(wait))
			if share := r.shareOfPossible(r.settle()); share < 0.99 {
				t.Errorf("after a wait of %v, %.3f of the work was accepted", wait, share)
			}
		})
	}
}

func TestARestartedHostMakesUpItsSafeRaise(t *testing.T) {
	testmode.Full(t)
	// The safe raise is due 1.5 s before the seal.
	for _, backBeforeSealMs := range []int64{1550, 1400, 1000} {
		synctest.Test(t, func(t *testing.T) {
			r, dir := timedRecord(t), memdisk.New()
			sealAt := r.until(working).GetSealAt()
			far := distant{delay: func() time.Duration { return 140 * time.Millisecond }}
			h := r.start(0, steadyPlan(), oneCore, onDisk(dir), far.install)
			r.sleepUntil(sealAt - 2700)
			h.stop()
			r.sleepUntil(sealAt - backBeforeSealMs - 140)
			r.start(0, steadyPlan(), oneCore, onDisk(dir), far.install)
			if share := r.shareOfPossible(r.settle()); share < 0.94 {
				t.Errorf("back %d ms before the seal, %.3f of the work was accepted", backBeforeSealMs, share)
			}
		})
	}
}

func TestALongWaitForARestartedHostsOnlyEarlyPostCostsNoRaise(t *testing.T) {
	testmode.Full(t)
	for _, wait := range []time.Duration{2 * time.Second, 4 * time.Second, 4500 * time.Millisecond, 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r, dir := timedRecord(t), memdisk.New()
			e := r.until(working)
			h := r.start(0, steadyPlan(), oneCore, onDisk(dir))
			r.sleepUntil(e.GetWorkAt() + e.GetParams().GetWorkMs()*2/5)
			h.stop()
			r.start(0, steadyPlan(), oneCore, onDisk(dir), slowFirstPost(wait))
			if share := r.shareOfPossible(r.settle()); share < 0.99 {
				t.Errorf("after a wait of %v, %.3f of the work was accepted", wait, share)
			}
		})
	}
}

func slowFirstPost(wait time.Duration) func(*Config) {
	return func(c *Config) {
		c.API = aroundClaim{c.API, func(post func() error) error {
			time.Sleep(wait)
			wait = 0
			return post()
		}}
	}
}

func TestSlowEarlyPostsCostAHostNothing(t *testing.T) {
	testmode.Full(t)
	const wait = 8 * time.Second
	synctest.Test(t, func(t *testing.T) {
		r := timedRecord(t)
		e := r.until(working)
		slowUntil := postPlan{epoch: e}.earlyAt(secondPostPercent) + wait.Milliseconds()/2
		slowEarly := func(post func() error) error {
			if r.clock.now() < slowUntil {
				time.Sleep(wait)
			}
			return post()
		}
		r.start(0, steadyPlan(), oneCore, func(c *Config) { c.API = aroundClaim{c.API, slowEarly} })
		share := r.shareOfPossible(r.settle())
		if share < 0.99 {
			t.Errorf("after both early posts waited %v, %.3f of the work was accepted", wait, share)
		}
	})
}

func TestAKeeperThatHangsNearTheSealCostsAHostLittle(t *testing.T) {
	testmode.Full(t)
	// A client leaves a silent keeper after 2.5 s, and then needs a handshake.
	const change = 2800 * time.Millisecond
	for _, work := range []time.Duration{20 * time.Second, 100 * time.Second} {
		for _, beforeSealMs := range []int64{4500, 3000} {
			synctest.Test(t, func(t *testing.T) {
				r := tunedRecord(t, func(p *pb.Params) { p.Cost, p.WorkMs = 16, work.Milliseconds() }, testScore)
				hangsAt := r.until(working).GetSealAt() - beforeSealMs
				var left atomic.Bool
				hanging := distant{delay: func() time.Duration {
					if r.clock.now() < hangsAt || left.Swap(true) {
						return 0
					}
					return change
				}}
				r.start(0, steadyPlan(), oneCore, hanging.install)
				if lost := work.Seconds() * (1 - r.shareOfPossible(r.settle())); lost > 4.5 {
					t.Errorf("a hang %d ms before the seal cost %.1f s of %v", beforeSealMs, lost, work)
				}
			})
		}
	}
}
