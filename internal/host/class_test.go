package host

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func toldToWorkIn(class string) func(*Config) { return func(c *Config) { c.Class = &class } }

// recordWithClasses has the classes gpu and trial from epoch 2. Host 0 has no weight.
func recordWithClasses(t *testing.T) *record {
	r := newRecord(t, 0, testScore, testScore)
	r.write(func() {
		r.net.SetClass("gpu", nil, func(p *pb.Params) { p.Cost = 2 })
		r.net.SetClass("trial", nil, func(p *pb.Params) { p.Trial = true })
	})
	return r
}

func (r *record) wantAcceptedIn(class string, i int) {
	r.tb.Helper()
	own := r.net.Hosts[i].In(r.settle())
	if p := own.GetPayout(); own.GetClass() != class || !protocol.ClaimAccepted(own.GetClaim()) || p.GetSlotsDone() != p.GetSlotsOwed() {
		r.tb.Errorf("host %d should have been accepted in class %q, and has {%v} in %q", i, class, p, own.GetClass())
	}
}

func TestAHostMovesWithNoEpochLostAndThenStays(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r := recordWithClasses(t)
		mover := r.start(1, honest, toldToWorkIn("gpu"))
		for _, class := range []string{protocol.MainClass, protocol.MainClass, "gpu"} {
			r.wantAcceptedIn(class, 1)
		}
		mover.stop()
		r.start(1, honest)
		r.wantAcceptedIn("gpu", 1)
		r.wantAcceptedIn("gpu", 1)
	})
}

func TestAHostGivesUpNoWeightForATrialOrATypo(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r := recordWithClasses(t)
		newcomer, trying := r.start(0, honest, toldToWorkIn("gpus")), r.start(1, honest, toldToWorkIn("trial"))
		r.start(2, honest, toldToWorkIn("gpus"))
		r.settle()
		r.settle()
		r.wantAcceptedIn(protocol.MainClass, 1)
		r.wantAcceptedIn(protocol.MainClass, 2)
		trying.log.want(t, "Try the trial with another key")
		newcomer.log.want(t, "no such class")
		if a := r.account(0); a.GetWeightedEpoch() != 0 {
			t.Errorf("a host with a mistyped class claimed in another: {%v}", a)
		}
	})
}

func TestAHostThatRestartsInAnotherClassStillOpensItsClaim(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r, dir := recordWithClasses(t), memdisk.New()
		r.settle()
		first := r.start(0, honest, toldToWorkIn("gpu"), onDisk(dir))
		r.until(claimed)
		first.stop()
		r.start(0, honest, toldToWorkIn(protocol.MainClass), onDisk(dir))
		r.wantAcceptedIn("gpu", 0)
		r.wantAcceptedIn(protocol.MainClass, 0)
	})
}

func TestARestartInAnotherClassKeepsTheClaimsOutputsThroughALongOutage(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r, dir := recordWithClasses(t), memdisk.New()
		r.settle()
		plan := Plan{Target: 400_000, Work: slowWork}
		first := r.start(0, plan, oneCore, onDisk(dir))
		e := r.until(claimed)
		first.stop()
		go r.outage(millis(e.GetParams().GetWorkMs() / 2))
		synctest.Wait()
		second := r.start(0, plan, oneCore, toldToWorkIn("gpu"), onDisk(dir))
		r.wantAcceptedIn(protocol.MainClass, 0)
		second.log.want(t, "works on its saved challenge")
		second.log.want(t, "read the saved outputs")
	})
}

func TestOutputsSavedInOneClassAreNotClaimedInAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := recordWithClasses(t), memdisk.New()
		r.settle()
		lost := make(chan struct{}, 1)
		losesClaims := tap{before: func(request proto.Message) error {
			if _, isClaim := request.(*pb.PostClaimRequest); !isClaim {
				return nil
			}
			wake.Nudge(lost).Send()
			return errors.New("lost")
		}}
		first := r.start(0, honest, toldToWorkIn("gpu"), onDisk(dir), losesClaims.install)
		<-lost
		first.stop()
		r.start(0, honest, toldToWorkIn(protocol.MainClass), onDisk(dir))
		r.wantAcceptedIn(protocol.MainClass, 0)
	})
}

// Under another class's settings, a validator could compute just what a cheat has opened, and back it.
func TestAHostVotesUnderNoSettingsButThoseSealedForItsSeat(t *testing.T) {
	testmode.Full(t)
	for name, lie := range map[string]func(*pb.WatchResponse){
		"another class":  func(w *pb.WatchResponse) { w.Standing.Account.Class = protocol.MainClass },
		"other settings": func(w *pb.WatchResponse) { w.Epoch.Classes[0].Params.Cost = 1 },
		"no classes": func(w *pb.WatchResponse) {
			w.Standing.Account.Class, w.Epoch.Classes, w.Epoch.Seal.Classes = protocol.MainClass, nil, nil
		},
		"another seal": func(w *pb.WatchResponse) {
			w.Epoch.Classes[0].Params.Cost = 1
			w.Epoch.Seal.Classes[0].ParamsHash = protocol.ParamsHash(w.Epoch.Classes[0].Params)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := recordWithClasses(t)
				liar := tap{after: func(_, response proto.Message) error {
					if w, ok := response.(*pb.WatchResponse); ok && w.GetStanding() != nil && w.GetEpoch().GetSeal().GetEpoch() == 3 {
						w.Epoch = proto.CloneOf(w.GetEpoch())
						lie(w)
					}
					return nil
				}}
				h := r.start(0, honest, toldToWorkIn("gpu"), liar.install)
				r.settle()
				r.wantAcceptedIn("gpu", 0)
				r.settle()
				if checks := h.counters.Checks.Load(); checks > 0 {
					t.Errorf("it made %d checks", checks)
				}
			})
		})
	}
}

func TestARestartInAnotherClassDuringAnOutageRaisesNoAlarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := recordWithClasses(t), memdisk.New()
		r.settle()
		first := r.start(0, honest, onDisk(dir))
		for r.account(0).GetStaked() == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		first.stop()
		backAt := time.Now().Add(3 * recallAfter)
		frozen := tap{before: func(proto.Message) error { return sleep(t.Context(), time.Until(backAt)) }}
		second := r.start(0, honest, toldToWorkIn("gpu"), onDisk(dir), frozen.install)
		r.wantAcceptedIn(protocol.MainClass, 0)
		second.log.want(t, "read the saved outputs")
		if second.twinEpoch.Load() != 0 {
			t.Error("it took its own claim for another machine's")
		}
	})
}
