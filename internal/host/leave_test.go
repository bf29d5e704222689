package host

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (r *record) leave(tb testing.TB, dir disk.FS) {
	tb.Helper()
	if err := Leave(tb.Context(), dir, r.net.Hosts[0].Network); err != nil {
		tb.Fatal(err)
	}
}

// departure returns the forecast for host 0.
func (r *record) departure() (d Departure) {
	r.read(func() {
		standing := r.net.View().Standing(r.net.Hosts[0].Public())
		now := &pb.WatchResponse{Epoch: r.net.View().Summary(), Standing: standing, Now: r.clock.now()}
		d = DepartureOf(now)
	})
	return d
}

// joinLate runs epoch 1 with 12 hosts. Host 0 is funded and has yet to start.
func joinLate(tb testing.TB) *record {
	r := newRecord(tb, append([]uint64{0}, equalWeights(12)...)...)
	r.startFrom(1, honest)
	r.settle()
	return r
}

func TestLeavingCollectsAllPayAndFreesTheBondsWhenItSays(t *testing.T) {
	testmode.Full(t)
	waiting := func(e *pb.Epoch) bool { return e.GetPhase() == pb.Phase_PHASE_WAITING }
	allClaimed := func(e *pb.Epoch) bool { return e.GetCounts().GetClaims() == 13 }
	for name, c := range map[string]struct {
		at      func(*pb.Epoch) bool
		restart bool
		// The host claims in epoch 2, and is told to leave in epoch 3.
		claims uint64
	}{
		"between epochs":         {waiting, false, 1},
		"between epochs, down":   {waiting, true, 1},
		"with a claim":           {allClaimed, false, 2},
		"with a claim, down":     {allClaimed, true, 2},
		"with a sealed claim":    {sealed, false, 2},
		"after its checks, down": {allDecided, true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, dir := joinLate(t), memdisk.New()
				h := r.start(0, honest, onDisk(dir))
				params := r.settle().Summary().GetParams()
				r.until(c.at)
				if c.restart {
					h.stop()
				}
				r.leave(t, dir)
				r.leave(t, dir)
				if c.restart {
					h = r.start(0, honest, onDisk(dir))
				}
				forecast, from := r.departure(), time.Now()
				last := r.settle()
				off := (time.Since(from) - forecast.In).Abs()
				payout := r.net.Hosts[0].In(last).GetPayout()
				if forecast.Epoch != 3 || off > time.Second || !payout.GetLeft() {
					t.Errorf("the forecast %+v is off by %v, and the last payout is %v", forecast, off, payout)
				}
				r.settle()
				want, weight := uint64(ledgertest.Funds), uint64(0)
				for range c.claims {
					want += pricesOf(params, 0).reward(testScore, weight) - params.GetFee()
					weight = protocol.NextWeight(weight, testScore)
				}
				if a := r.account(0); a.GetBalance() != want || !r.departure().Done || !h.Status().Gone {
					t.Errorf("the account is %v, want a balance of %d; the status is %+v", a, want, h.Status())
				}
				h.log.wantCalm(t)
			})
		})
	}
}

func TestHostThatHasLeftJoinsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := newRecord(t, equalWeights(2)...), memdisk.New()
		r.leave(t, dir)
		r.start(0, honest, onDisk(dir))
		r.start(1, honest)
		if p := r.net.Hosts[0].In(r.settle()).GetPayout(); !p.GetLeft() || p.GetFee() > 0 {
			t.Errorf("the payout is %v", p)
		}
		r.until(claimed)
		for range 2 {
			if err := Join(dir, r.net.Hosts[0].Network); err != nil {
				t.Fatal(err)
			}
		}
		r.wantPaid(r.settle(), 0, testScore)
	})
}

func TestHostMakesNoClaimAfterAGoodbyeFromElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(2)...)
		goodbye := r.net.Hosts[0].Goodbye(&pb.Goodbye{Epoch: 1})
		if _, err := r.PostGoodbye(t.Context(), &pb.PostGoodbyeRequest{Goodbye: goodbye}); err != nil {
			t.Fatal(err)
		}
		r.startFrom(0, honest)
		if p := r.net.Hosts[0].In(r.settle()).GetPayout(); p.GetFee() > 0 || p.GetSlotsDone() == 0 {
			t.Errorf("the payout is %v", p)
		}
	})
}

func TestDepartureSaysWhenItsEpochIsOnHold(t *testing.T) {
	standing := &pb.Standing{Account: &pb.Account{Weight: 1, Bond: 1}}
	for phase, held := range map[pb.Phase]bool{pb.Phase_PHASE_WAITING: true, pb.Phase_PHASE_WORK: false} {
		e := &pb.Epoch{Number: 3, HoldEpoch: 3, Phase: phase, Params: ledgertest.Params()}
		if d := DepartureOf(&pb.WatchResponse{Epoch: e, Standing: standing}); d.Held != held {
			t.Errorf("in %v the forecast is %+v", phase, d)
		}
	}
}

func TestHostThatIsStoppedAtAnyPhaseBurnsNothing(t *testing.T) {
	testmode.Full(t)
	for name, at := range map[string]func(*pb.Epoch) bool{
		"claimed": func(e *pb.Epoch) bool { return e.GetCounts().GetClaims() == 5 },
		"sealed":  sealed, "decided": allDecided,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRecord(t, equalWeights(5)...)
				h := r.startFrom(0, honest)[0]
				r.until(at)
				h.stop()
				for range 3 {
					if p := r.net.Hosts[0].In(r.settle()).GetPayout(); p.GetBurnt() > 0 {
						t.Errorf("the payout is %v", p)
					}
				}
			})
		})
	}
}

func TestAHostThatLeavesBeforeItsFirstPostIsPaidForTheEpoch(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r, dir := timedRecord(t), memdisk.New()
		e := r.until(working)
		r.start(0, steadyPlan(), oneCore, onDisk(dir))
		r.sleepUntil(e.GetWorkAt() + e.GetParams().GetWorkMs()/10)
		r.leave(t, dir)
		if p := r.net.Hosts[0].In(r.settle()).GetPayout(); !p.GetLeft() || p.GetPace() < uint64(unitsPerMs*e.GetParams().GetWorkMs())*98/100 {
			t.Errorf("its payout is %v", p)
		}
	})
}

func TestAHostThatLeavesFinishesItsEpochThoughItOrTheWorkRestarts(t *testing.T) {
	testmode.Full(t)
	for _, restartsWork := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, dir := timedRecord(t), memdisk.New()
			e := r.until(working)
			h := r.start(0, steadyPlan(), oneCore, onDisk(dir))
			r.sleepUntil(e.GetWorkAt() + e.GetParams().GetWorkMs()/10)
			r.leave(t, dir)
			if restartsWork {
				params := proto.CloneOf(e.GetParams())
				params.Fee++
				r.write(func() { r.net.Order(&pb.Order{Id: "fee", Params: params, AtOnce: true}) })
			} else {
				h.stop()
				r.start(0, steadyPlan(), oneCore, onDisk(dir))
			}
			if p := r.net.Hosts[0].In(r.settle()).GetPayout(); !p.GetLeft() || p.GetPace() < uint64(unitsPerMs*e.GetParams().GetWorkMs())*95/100 {
				t.Errorf("with restartsWork = %v, its payout is %v", restartsWork, p)
			}
		})
	}
}

func TestAGoodbyeBeforeTheFirstPostCostsNoPay(t *testing.T) {
	testmode.Full(t)
	for _, joinsAndRestarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, dir := timedRecord(t), memdisk.New()
			e := r.until(working)
			h := r.start(0, steadyPlan(), oneCore, onDisk(dir))
			r.sleepUntil(e.GetWorkAt() + e.GetParams().GetWorkMs()/10)
			r.leave(t, dir)
			goodbye := r.net.Hosts[0].Goodbye(&pb.Goodbye{Epoch: e.GetNumber()})
			if _, err := r.PostGoodbye(t.Context(), &pb.PostGoodbyeRequest{Goodbye: goodbye}); err != nil {
				t.Fatal(err)
			}
			percent := uint64(98)
			if joinsAndRestarts {
				if err := Join(dir, r.net.Hosts[0].Network); err != nil {
					t.Fatal(err)
				}
				h.stop()
				r.start(0, steadyPlan(), oneCore, onDisk(dir))
				percent = 95
			}
			p := r.net.Hosts[0].In(r.settle()).GetPayout()
			if !p.GetLeft() || p.GetBond() > 0 || p.GetPace() < uint64(unitsPerMs*e.GetParams().GetWorkMs())*percent/100 {
				t.Errorf("with joinsAndRestarts = %v, its payout is %v", joinsAndRestarts, p)
			}
		})
	}
}

func TestWorkOnOneNetworkBindsAHostOnNoOther(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r, dir := timedRecord(t), memdisk.New()
		r.start(0, steadyPlan(), oneCore, onDisk(dir))
		epoch := r.until(sealed).GetNumber()
		if own, other := BeganIn(dir, r.net.Hosts[0].Network), BeganIn(dir, []byte("refounded")); own != epoch || other != 0 {
			t.Errorf("the host has begun epoch %d of its network, and %d of another", own, other)
		}
	})
}
