package core_test

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// five runs five keepers in virtual time, on a log that commits at once. The first leads.
type five struct {
	keepers [5]keeper
	moments [5]core.Moment
	// A keeper that is stuck applies nothing.
	stuck [5]bool
	log   []consensus.Entry
	net   *ledgertest.Net
}

// newFive returns keepers whose work phase of two minutes has just begun, with some of them cut off from the start.
func newFive(t *testing.T, cutOff ...int) *five {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}, Tune: func(p *pb.Params) { p.WorkMs = 120_000 }})
	f := &five{net: n}
	for i := range f.keepers {
		f.moments[i] = leading
		f.start(i)
	}
	for _, i := range cutOff {
		f.moments[i].Leader = 0
	}
	for f.epoch().GetPhase() != pb.Phase_PHASE_WORK {
		f.run(core.MaxPause)
	}
	return f
}

// start puts a keeper in a place that has applied nothing yet.
func (f *five) start(i int) {
	f.moments[i].Applied = 0
	f.keepers[i] = newKeeper(core.Config{
		ID: uint64(i + 1), Network: f.net.Network, Genesis: f.net.Genesis, Combine: ledgertest.Combine,
		Sign: func(*pb.Roster, []byte) ([]byte, error) { return []byte("partial"), nil },
	}, memdisk.New())
}

func (f *five) epoch() *pb.Epoch { return f.keepers[0].View().Summary() }

func (f *five) run(length time.Duration) {
	for range length / core.MaxPause {
		for i, k := range f.keepers {
			now := &f.moments[i]
			now.Now += core.MaxPause
			now.Record = now.Now.Milliseconds()
			if now.Leader != 0 {
				now.Commit = uint64(len(f.log))
			}
			for ; now.Applied < now.Commit && !f.stuck[i]; now.Applied++ {
				get(0, k.Apply(f.log[now.Applied]))
			}
			for to, message := range k.sent {
				f.keepers[to-1].proofs.Deliver(uint64(i+1), message)
			}
			clear(k.sent)
			get(0, k.proofs.Write())
			get(k.Step(*now, func(data []byte) error {
				f.log = append(f.log, consensus.Entry{Index: uint64(len(f.log) + 1), Stamp: now.Record, Data: data})
				return nil
			}))
		}
	}
}

func TestTwoKeepersThatReturnMakeUpNoOutage(t *testing.T) {
	f := newFive(t)
	f.run(16 * time.Second)
	f.moments[3].Leader, f.moments[4].Leader = 0, 0
	f.run(22 * time.Second)
	f.moments[3].Leader, f.moments[4].Leader = 1, 1
	f.run(90 * time.Second)
	if e := f.epoch(); e.GetOutageMs() > 0 || e.GetSealedAt() == 0 {
		t.Errorf("the epoch is {%v}", e)
	}
}

func TestTwoKeepersThatMissedTheChallengeMakeUpNoOutage(t *testing.T) {
	for _, away := range []time.Duration{2 * time.Second, 7 * time.Second} {
		f := newFive(t, 3, 4)
		f.run(away)
		f.moments[3].Leader, f.moments[4].Leader = 1, 1
		f.run(125 * time.Second)
		if e := f.epoch(); e.GetOutageMs() > 0 || e.GetAttempt() > 0 || e.GetSealedAt() == 0 {
			t.Errorf("after %v away, the epoch is {%v}", away, e)
		}
	}
}

func TestAWindowClosesWithTwoKeepersDownAndAThirdThatLags(t *testing.T) {
	for _, appliesNothing := range []bool{false, true} {
		f := newFive(t)
		f.run(10 * time.Second)
		f.moments[3].Leader, f.moments[4].Leader = 0, 0
		f.moments[2].OutOfService, f.stuck[2] = true, appliesNothing
		f.run(112 * time.Second)
		if e := f.epoch(); e.GetOutageMs() > 0 || e.GetSealedAt() == 0 {
			t.Errorf("with a third that applies nothing (%v), the epoch is {%v}", appliesNothing, e)
		}
	}
}

func TestOneFaultyLeaderSealsNothingAheadOfAPostThatFollowersPleadFor(t *testing.T) {
	f := newFive(t)
	f.run(119 * time.Second)
	for i := 1; i < len(f.moments); i++ {
		f.moments[i].PleadedAt = f.moments[i].Record
	}
	f.run(5 * time.Second)
	for i := range f.moments {
		f.moments[i].PleadedAt = 0
	}
	loggedAt := f.moments[0].Record
	f.run(time.Minute)
	if e := f.epoch(); e.GetSealAt() <= loggedAt || e.GetSealedAt() == 0 || e.GetAttempt() > 0 {
		t.Errorf("the post was logged at %d, and the epoch is {%v}", loggedAt, e)
	}
}

func TestARollingRestartIsNoOutage(t *testing.T) {
	f := newFive(t)
	f.run(95 * time.Second)
	for entries := len(f.log); len(f.log) == entries; {
		f.run(core.MaxPause)
	}
	f.run(2 * time.Second)
	for i := range f.keepers {
		reported := f.keepers[i].ReportService()
		for waited := time.Duration(0); !reported(); waited += core.MaxPause {
			if waited > time.Second/2 {
				t.Fatalf("keeper %d does not report", i+1)
			}
			f.run(core.MaxPause)
		}
		f.start(i)
		f.run(time.Second / 4)
	}
	f.run(30 * time.Second)
	if e := f.epoch(); e.GetOutageMs() > 0 || e.GetSealedAt() == 0 {
		t.Errorf("the seal has moved: {%v}", e)
	}
}
