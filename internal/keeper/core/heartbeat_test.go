package core_test

import (
	"bytes"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// rig runs a sole keeper in virtual time, on a log that stamps at once and applies after a delay.
type rig struct {
	keeper
	now        core.Moment
	log        []consensus.Entry
	delay      time.Duration
	proofsHang bool
	// The log drops each batch that holds censored, if that is set.
	censored []byte
	// each is called before every step, if it is set.
	each func()
}

const rigStep = 10 * time.Millisecond

// newRig returns a rig whose work phase has just begun.
func newRig(window time.Duration) *rig { return newSlowRig(window, 0) }

func newSlowRig(window, delay time.Duration) *rig {
	params := ledgertest.Params()
	params.WorkMs, params.ValidationMs, params.EscalationMs = window.Milliseconds(), window.Milliseconds(), window.Milliseconds()
	r := &rig{keeper: newSoleKeeper(params, func([]byte) {}), now: leading, delay: delay}
	r.runUntil(pb.Phase_PHASE_WORK, time.Minute)
	return r
}

func (r *rig) step() {
	r.now.Now += rigStep
	r.now.Record = r.now.Now.Milliseconds()
	for ; int(r.now.Applied) < len(r.log) && r.log[r.now.Applied].Stamp+r.delay.Milliseconds() <= r.now.Record; r.now.Applied++ {
		get(0, r.Apply(r.log[r.now.Applied]))
	}
	r.now.Commit = r.now.Applied
	if !r.proofsHang {
		get(0, r.proofs.Write())
	}
	if r.each != nil {
		r.each()
	}
	get(r.Step(r.now, func(data []byte) error {
		if r.censored != nil && bytes.Contains(data, r.censored) {
			return nil
		}
		r.log = append(r.log, consensus.Entry{Index: uint64(len(r.log) + 1), Stamp: r.now.Record, Data: data})
		return nil
	}))
}

// runUntil stops at a phase, or after a time.
func (r *rig) runUntil(phase pb.Phase, limit time.Duration) {
	for end := r.now.Now + limit; r.View().Phase() != phase && r.now.Now < end; {
		r.step()
	}
}

func (r *rig) work(length time.Duration) { r.runUntil(pb.Phase_PHASE_SEALED, length) }

// wantSealLate wants the seal to come between two times after the usual one.
func (r *rig) wantSealLate(t *testing.T, least, most time.Duration) {
	t.Helper()
	r.work(10 * time.Minute)
	e := r.View().Summary()
	late := time.Duration(e.GetSealedAt()-e.GetWorkAt()-e.GetParams().GetWorkMs()) * time.Millisecond
	if late < least || late > most || e.GetAttempt() > 0 {
		t.Errorf("the seal is %v late, want %v to %v: {%v}", late, least, most, e)
	}
}

func TestALogThatStaysSlowCountsAsAnOutageOnlyAtFirst(t *testing.T) {
	for window, delay := range map[time.Duration]time.Duration{2 * time.Second: 400 * time.Millisecond, 5 * time.Minute: 12 * time.Second} {
		r := newRig(window)
		r.work(window / 4)
		r.delay = delay
		r.wantSealLate(t, 0, delay)
	}
}

func TestALogThatIsSlowFromTheStartRestartsNoWork(t *testing.T) {
	testmode.Full(t)
	for window, delay := range map[time.Duration]time.Duration{2 * time.Second: 400 * time.Millisecond, 5 * time.Minute: 12 * time.Second} {
		r := newSlowRig(window, delay)
		r.wantSealLate(t, 0, delay)
		r.runUntil(pb.Phase_PHASE_WORK, time.Hour)
		r.wantSealLate(t, 0, delay)
	}
}

func TestHostsGetBackTheTimeInWhichAKeeperDidNotServe(t *testing.T) {
	const length = 20 * time.Second
	for name, fault := range map[string]func(*rig){
		"a pause": func(r *rig) { r.now.Now += length },
		"no leader": func(r *rig) {
			r.now.Leader = 0
			r.work(length)
			r.now.Leader = 1
		},
		"out of service": func(r *rig) {
			r.now.OutOfService = true
			r.work(length)
			r.now.OutOfService = false
		},
		"a hung log": func(r *rig) {
			r.delay = time.Hour
			r.work(length)
			r.delay = 0
		},
		"a full queue": func(r *rig) {
			r.each = r.Refused
			r.work(length - core.RetryWhenFull)
			r.each = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(time.Minute)
			r.work(55 * time.Second)
			fault(r)
			// The fault ends 15 s after the usual seal, and hosts get about as long to come back as it lasted.
			r.wantSealLate(t, 30*time.Second, 2*length)
		})
	}
}

func TestNoWindowClosesAheadOfAPostThatCameInTime(t *testing.T) {
	r := newRig(time.Minute)
	r.work(time.Minute - time.Second/2)
	left := r.Queued()
	r.work(10*time.Second + time.Second/2)
	r.Queued() // this one came too late to hold anything up
	left()
	r.wantSealLate(t, 10*time.Second, 11*time.Second)
}

func TestAKeeperThatPausedAcrossTheSealSaysWhichTimeItWaitsFor(t *testing.T) {
	const pause = 400 * time.Millisecond
	r := newRig(time.Minute)
	r.work(time.Duration(r.View().Summary().GetSealAt()-r.now.Record)*time.Millisecond - pause/2)
	r.now.Now += pause
	r.work(pause)
	if r.KeptUpWith(r.now.Record) {
		t.Fatal("it has reported its gap at once")
	}
	awaited := r.AwaitedTime()
	r.work(time.Duration(awaited-r.now.Record)*time.Millisecond + 5*rigStep)
	if !r.KeptUpWith(awaited) {
		t.Errorf("it still waits after %d: {%v}", awaited, r.View().Summary())
	}
}

func TestOverloadProlongsAnEpochOnlySoFar(t *testing.T) {
	r := newRig(10 * time.Second)
	r.runUntil(pb.Phase_PHASE_VALIDATION, time.Minute)
	r.each = r.Refused
	r.work(39 * time.Second)
	if r.View().Number() != 1 {
		t.Error("the epoch did not wait")
	}
	r.work(45 * time.Second)
	if r.View().Number() == 1 {
		t.Errorf("the epoch still waits: {%v}", r.View().Summary())
	}
}

func TestAnIdleEpochHasFewEntries(t *testing.T) {
	testmode.Full(t)
	r := newRig(10 * time.Minute)
	r.runUntil(pb.Phase_PHASE_CHALLENGE, time.Hour)
	t.Logf("%d entries", len(r.log))
	if most := int(30*time.Minute/core.IdleTick) + 100; r.View().Number() != 2 || len(r.log) > most {
		t.Errorf("epoch %d begins after %d entries, want at most %d", r.View().Number(), len(r.log), most)
	}
}

func TestAKeeperThatCannotStoreProofsVouchesOnlyWhileAnotherTakesItsHosts(t *testing.T) {
	for _, another := range []bool{false, true} {
		r := newRig(time.Minute)
		r.proofsHang = true
		if another {
			r.now.OutOfService, r.now.Working = true, []uint64{2}
		}
		r.work(2 * time.Minute)
		if sealed := r.View().Summary().GetSealedAt() != 0; sealed != another {
			t.Errorf("another keeper serves: %v; sealed: %v", another, sealed)
		}
	}
}

func TestAKeeperVouchesForNoTimeAfterAPostThatTheLeaderDrops(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})
	h := n.Hosts[0]
	claim := get(ledger.NewVerifier(n.Network).Verify(h.ClaimCommand(h.Work(256, 256))))
	r := newRig(time.Minute)
	r.work(time.Minute - time.Second/2)
	r.censored = h.Public()
	r.Submit(claim, func(ledger.Result) {})
	// It is given up after 15 s, and its host gets as long to come back.
	r.wantSealLate(t, 29*time.Second, 31*time.Second)
}

func TestAStallJustAfterTheChallengeRestartsWorkOnlyIfItKeptThatFromHosts(t *testing.T) {
	for name, c := range map[string]struct {
		stall   func(*rig)
		attempt uint32
	}{
		"a hung log": {func(r *rig) {
			r.delay = time.Hour
			r.work(10 * time.Second)
			r.delay = 0
		}, 0},
		"a pause":       {func(r *rig) { r.now.Now += 10 * time.Second }, 1},
		"a later pause": {func(r *rig) { r.work(2 * time.Second); r.now.Now += 10 * time.Second }, 0},
	} {
		r := newRig(time.Minute)
		c.stall(r)
		r.work(10 * time.Minute)
		if e := r.View().Summary(); e.GetAttempt() != c.attempt {
			t.Errorf("after %s: {%v}", name, e)
		}
	}
}

func TestAKeeperThatLagsStillReports(t *testing.T) {
	r := newRig(time.Minute)
	r.now.OutOfService = true
	r.work(2 * time.Minute)
	if e := r.View().Summary(); r.View().Heard(1) < e.GetSealAt() || e.GetSealedAt() != 0 {
		t.Errorf("it has reported up to %d: {%v}", r.View().Heard(1), e)
	}
}

// It would take the seal for due, and log its notes before the hosts have sent their last.
func TestAKeeperThatWasAwayByAFastClockReportsNoFutureOnceThatIsRight(t *testing.T) {
	r := newRig(time.Minute)
	r.each = func() { r.now.OutOfService, r.now.Record = true, r.now.Record+90_000 }
	r.delay = time.Hour
	r.step()
	r.log, r.delay = r.log[:r.now.Applied], 0
	r.each, r.now.OutOfService = nil, false
	r.work(5 * time.Second)
	from := len(r.log)
	r.work(30 * time.Second)
	for _, e := range r.log[from:] {
		for _, c := range ledger.DecodeEntry(e.Index, e.Stamp, e.Data).GetBatch().GetCommands() {
			if c.GetHeartbeat().GetUntil() > e.Stamp {
				t.Fatalf("at %d ms it reports %v", e.Stamp, c)
			}
		}
	}
}

func TestAJudgementOfHealthAloneMovesNoDeadline(t *testing.T) {
	r := newRig(time.Minute)
	r.work(time.Second)
	r.now.Lagging = true
	r.work(time.Minute)
	if e := r.View().Summary(); e.GetSealedAt() == 0 || e.GetOutageMs() > 0 {
		t.Errorf("the keeper took posts all the time, and the epoch is {%v}", e)
	}
}

func TestAChallengeJustAfterAnOutageIsNotTakenForTold(t *testing.T) {
	r := newRig(time.Minute)
	r.runUntil(pb.Phase_PHASE_WAITING, time.Hour)
	r.now.Now += 2 * time.Minute
	r.runUntil(pb.Phase_PHASE_WORK, time.Minute)
	r.work(1500 * time.Millisecond)
	r.now.Now += 30 * time.Second
	r.work(10 * time.Minute)
	if e := r.View().Summary(); e.GetNumber() != 2 || e.GetAttempt() != 1 {
		t.Errorf("hosts may not have been back, and the epoch is {%v}", e)
	}
}

func TestAChallengeWaitsForHostsToComeBackFromAnOutage(t *testing.T) {
	const calm = 100 * time.Millisecond
	for outage, want := range map[time.Duration]time.Duration{0: 0, time.Second: time.Second, time.Minute: 3 * time.Second} {
		r := newRig(time.Minute)
		r.runUntil(pb.Phase_PHASE_WAITING, time.Hour)
		r.work(time.Duration(r.View().Summary().GetDueAt()-r.now.Record)*time.Millisecond - rigStep)
		r.now.Leader = 0
		r.work(outage)
		r.now.Leader = 1
		backAt := r.now.Now
		r.runUntil(pb.Phase_PHASE_WORK, time.Minute)
		if took := r.now.Now - backAt; took < want || took > want+calm {
			t.Errorf("after an outage of %v, the challenge took %v", outage, took)
		}
	}
}

func TestAShortPauseMovesTheSealOnlyIfItSpansIt(t *testing.T) {
	const pause = 1200 * time.Millisecond
	for before, moves := range map[time.Duration]bool{400 * time.Millisecond: true, 2 * time.Second: false} {
		r := newRig(time.Minute)
		sealAt := r.View().Summary().GetSealAt()
		r.work(time.Duration(sealAt-r.now.Record)*time.Millisecond - before)
		r.now.Now += pause
		wokeAt := r.now.Now.Milliseconds()
		r.work(10 * time.Minute)
		if now := r.View().Summary().GetSealAt(); now <= wokeAt || (now != sealAt) != moves {
			t.Errorf("a pause from %v before the seal moved that by %d ms", before, now-sealAt)
		}
	}
}

func TestAnOutageUsesUpNoneOfTheTimeThatOverloadMayAdd(t *testing.T) {
	const length = time.Minute
	for name, outage := range map[string]func(*rig){
		"a pause": func(r *rig) { r.now.Now += length },
		"no leader": func(r *rig) {
			r.now.Leader = 0
			r.work(length)
			r.now.Leader = 1
		},
		"a hung log": func(r *rig) {
			r.delay = time.Hour
			r.work(length)
			r.delay = 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(10 * time.Second)
			r.runUntil(pb.Phase_PHASE_VALIDATION, time.Minute)
			outage(r)
			r.each = r.Refused
			r.work(55 * time.Second)
			if r.View().Number() != 1 {
				t.Error("the epoch did not wait for the crowd")
			}
			r.work(45 * time.Second)
			if r.View().Number() == 1 {
				t.Errorf("the epoch still waits: {%v}", r.View().Summary())
			}
		})
	}
}
