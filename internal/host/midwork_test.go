package host

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// timedUnits takes a time for each unit, so a host makes up for no idle moment.
func timedUnits(p puzzle.Puzzle, each time.Duration) puzzle.Puzzle {
	return unitFunc(func(job puzzle.Job, i uint64) puzzle.Output {
		if i%puzzle.Lanes == 0 {
			time.Sleep(puzzle.Lanes * each)
		}
		return p.Unit(job, i)
	})
}

// wantWorkKept plays an epoch in which a host works throughout. Trouble begins at the challenge, and may cost some time.
func wantWorkKept(t *testing.T, phase, mayLose time.Duration, trouble func(r *record, tell func(lie))) {
	bothWays(t, func(t *testing.T, polled bool) { wantWorkKeptBy(t, polled, phase, mayLose, trouble) })
}

func wantWorkKeptBy(t *testing.T, polled bool, phase, mayLose time.Duration, trouble func(r *record, tell func(lie))) {
	const fullScore = 2000
	r := tunedRecord(t, func(p *pb.Params) {
		p.WorkMs, p.ValidationMs, p.EscalationMs = phase.Milliseconds(), phase.Milliseconds(), 4000
		p.Cost = 128 // a step can then end after any 16 units
	}, testScore)
	keepers := newFiveKeepers(r, polled)
	var told atomic.Pointer[lie]
	keepers.all[0].lie = func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
		answer, err := truth()
		if now := told.Load(); now != nil {
			return (*now)(request, func() (proto.Message, error) { return answer, err })
		}
		return answer, err
	}
	work := func(p puzzle.Puzzle) puzzle.Puzzle { return timedUnits(p, phase/fullScore) }
	h := r.start(0, Plan{Target: 1 << 20, Work: work}, oneCore, keepers.install, func(c *Config) { c.RestWhenLeased = true })
	r.until(working)
	trouble(r, func(l lie) { told.Store(&l) })
	p := r.net.Hosts[0].In(r.settle()).GetPayout()
	if want := fullScore * (1 - mayLose.Seconds()/phase.Seconds()); float64(p.GetPace()) < want || p.GetReward() == 0 {
		t.Errorf("its pace should be %.0f, and it has {%v}:\n%s", want, p, &h.log)
	}
}

// wantWorkKeptDespite has the lie begin halfway through the work.
func wantWorkKeptDespite(t *testing.T, polled bool, told lie) {
	const phase = 32 * time.Second
	wantWorkKeptBy(t, polled, phase, 2*time.Second, func(_ *record, tell func(lie)) {
		time.Sleep(phase / 2)
		tell(told)
	})
}

func TestALieHalfwayThroughTheWorkDiscardsNone(t *testing.T) {
	for name, change := range map[string]func(*pb.WatchResponse){
		"a settlement": func(a *pb.WatchResponse) { a.Epoch.Revision, a.Epoch.Phase = 1<<40, pb.Phase_PHASE_SETTLED },
		"the next epoch": func(a *pb.WatchResponse) {
			a.Epoch.Revision, a.Epoch.Number, a.Epoch.Phase, a.Epoch.Challenge = 1<<40, 2, pb.Phase_PHASE_CHALLENGE, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			bothWays(t, func(t *testing.T, polled bool) { wantWorkKeptDespite(t, polled, altering(change)) })
		})
	}
}

func beforeTheChallenge(a *pb.WatchResponse) {
	a.Epoch.Revision, a.Epoch.Phase, a.Epoch.Challenge = a.Epoch.GetRevision()-1, pb.Phase_PHASE_CHALLENGE, nil
}

func TestAKeeperThatReturnsWithOldNewsAfterAnOutageEndsNoRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := &pb.WatchResponse{Epoch: &pb.Epoch{Revision: 2, Phase: pb.Phase_PHASE_WORK}}
		v := new(view).next(proto.CloneOf(answer), time.Now(), nil)
		time.Sleep(2 * answerLife)
		beforeTheChallenge(answer)
		if e := v.next(answer, time.Now(), nil).epoch; !working(e) {
			t.Errorf("the host went back to {%v}", e)
		}
	})
}

func TestAKeeperThatGivesOnlyOldNewsCostsNoWork(t *testing.T) {
	testmode.Full(t)
	wantWorkKept(t, 400*time.Second, 5*time.Second, func(_ *record, tell func(lie)) {
		for range 7 {
			time.Sleep(5 * time.Second)
			tell(alteringNews(working, func(a *pb.WatchResponse) { a.Epoch.Revision-- }))
			time.Sleep(answerLife + 15*time.Second)
			tell(alteringNews(working, beforeTheChallenge))
		}
	})
}

func TestAFalseBalanceStopsNoWork(t *testing.T) {
	testmode.Full(t)
	for _, after := range []time.Duration{20 * time.Second, 45 * time.Second, 70 * time.Second} {
		wantWorkKept(t, 200*time.Second, 4*time.Second, func(_ *record, tell func(lie)) {
			time.Sleep(after)
			tell(liesToHosts()["hides the funds"])
		})
	}
}

func TestOldNewsOfOtherRulesStopsNoWork(t *testing.T) {
	wantWorkKept(t, 200*time.Second, 3*time.Second, func(_ *record, tell func(lie)) {
		time.Sleep(20 * time.Second)
		tell(alteringNews(working, func(a *pb.WatchResponse) { a.Epoch.Revision, a.Epoch.Rules, a.Epoch.Version = 0, 1, 1 }))
	})
}

func TestFalseRulesPauseNoHost(t *testing.T) {
	bothWays(t, func(t *testing.T, polled bool) {
		r := tunedRecord(t, func(p *pb.Params) { p.WorkMs = 200_000 }, testScore)
		keepers, lieAt := newFiveKeepers(r, polled), time.Now().Add(time.Minute)
		keepers.all[0].lie = alteringNews(func(*pb.Epoch) bool { return time.Now().After(lieAt) }, func(a *pb.WatchResponse) { a.Epoch.Rules += 100 })
		h := r.start(0, honest, keepers.install)
		r.wantPaid(r.settle(), 0, testScore)
		h.log.wantCalm(t)
	})
}
