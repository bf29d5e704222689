package host

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func newsIn(m *pb.StreamBulletinsResponse) *pb.Epoch {
	news := new(pb.News)
	_ = proto.Unmarshal(m.GetNews(), news)
	return news.GetEpoch()
}

// hearsOf returns how long after the record the host has an epoch that meets a condition.
func (h *running) hearsOf(r *record, wanted func(*pb.Epoch) bool) time.Duration {
	r.until(wanted)
	start := time.Now()
	for v := h.view.Load(); !wanted(v.epoch); v = h.view.Load() {
		<-v.superseded
	}
	return time.Since(start)
}

// repeating has a stream go on with the bulletin that it has sent last, once it is told to.
func (k *oneKeeper) repeating(from <-chan struct{}, saysStalled bool) {
	var last *pb.StreamBulletinsResponse
	k.lie = altering(func(m *pb.StreamBulletinsResponse) {
		k.network.read(func() {
			select {
			case <-from:
				m.Bulletin, m.News, m.Stalled = last.GetBulletin(), last.GetNews(), saysStalled
			default:
				last = proto.CloneOf(m)
			}
		})
	})
}

func secondWork(e *pb.Epoch) bool { return e.GetNumber() == 2 && len(e.GetChallenge()) > 0 }

func TestAHostHearsOfADueChallengeWhateverIsSilent(t *testing.T) {
	testmode.Full(t)
	const limit = 2 * time.Second
	// Each silence begins when its channel is closed.
	silences := map[string]func(*fiveKeepers, <-chan struct{}){
		"all streams, with no word of that": func(n *fiveKeepers, from <-chan struct{}) {
			for _, k := range n.all {
				k.repeating(from, false)
			}
		},
	}
	for i := range 3 {
		silences[fmt.Sprint("frozen keeper ", i)] = func(n *fiveKeepers, from <-chan struct{}) {
			go func() {
				<-from
				n.all[i].pipes.frozen.Store(true)
			}()
		}
	}
	for name, silence := range silences {
		for when, periodMs := range map[string]int64{"after a wait": 240_000, "at the settlement": 1} {
			t.Run(name+", "+when, func(t *testing.T) {
				bothWays(t, func(t *testing.T, polled bool) {
					r := tunedRecord(t, func(p *pb.Params) { p.PeriodMs = max(periodMs, p.GetWorkMs()+p.GetValidationMs()) }, testScore)
					keepers, from := newFiveKeepers(r, polled), make(chan struct{})
					silence(keepers, from)
					h := r.start(0, honest, keepers.install)
					e := r.until(sealed)
					r.sleepUntil(max(e.GetDeadline(), e.GetWorkAt()+periodMs) - 2000)
					close(from)
					if late := h.hearsOf(r, secondWork); late > limit {
						t.Errorf("it hears of the challenge after %v", late)
					}
				})
			})
		}
	}
}

func TestAHostAsksForAChallengeWithNoSetTimeOnceItsStreamsAreStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)})
		keepers, from := newFiveKeepers(r, false), make(chan struct{})
		for _, k := range keepers.all {
			k.repeating(from, true)
		}
		h := r.start(0, honest, keepers.install)
		time.Sleep(time.Minute + time.Second)
		close(from)
		r.release()
		if late := h.hearsOf(r, working); late > time.Second {
			t.Errorf("it hears of the challenge after %v", late)
		}
	})
}

// Frozen servers cannot say that they are stalled, and no deadline tells the host that news are due.
func TestKnownIssueFrozenPathsHideAChallengeWithNoSetTime(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)})
		keepers := newFiveKeepers(r, false)
		h := r.start(0, honest, keepers.install)
		time.Sleep(10 * time.Second)
		for _, k := range keepers.all {
			k.pipes.frozen.Store(k.calls.Load() > 0)
		}
		r.release()
		late := h.hearsOf(r, func(e *pb.Epoch) bool { return len(e.GetChallenge()) > 0 })
		knownbug.Want(t, late <= 2*time.Second, "it hears of the challenge after %v", late)
	})
}

func TestAHostThatHearsOnlyOneKeeperLearnsOfTheSealSoon(t *testing.T) {
	testmode.Full(t)
	bothWays(t, func(t *testing.T, polled bool) {
		r := newRecord(t, testScore)
		keepers := newFiveKeepers(r, polled)
		h := r.start(0, honest, keepers.install)
		r.sleepUntil(r.until(working).GetSealAt() - 5000)
		for _, k := range keepers.all[1:] {
			k.pipes.frozen.Store(true)
		}
		if late := h.hearsOf(r, sealed); late > 3*time.Second {
			t.Errorf("it hears of the seal after %v", late)
		}
	})
}

// A client that has no streams is paced by the scheduler alone.
func TestInAnOutageAHostWithStreamsAsksNoMoreThanOneWithout(t *testing.T) {
	testmode.Full(t)
	callsIn := func(outage time.Duration, polled bool) (calls int32) {
		synctest.Test(t, func(t *testing.T) {
			r := tunedRecord(t, func(p *pb.Params) { p.PeriodMs = 240_000 }, testScore)
			keepers := newFiveKeepers(r, polled)
			var isDown atomic.Bool
			for _, k := range keepers.all {
				k.lie = func(_ proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
					if isDown.Load() {
						return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no majority")
					}
					return truth()
				}
			}
			r.start(0, honest, keepers.install)
			r.settle()
			r.sleepUntil(r.until(func(*pb.Epoch) bool { return true }).GetDueAt() - 1000)
			before := keepers.calls()
			isDown.Store(true)
			r.outage(outage)
			calls = keepers.calls() - before
		})
		return calls
	}
	for _, outage := range []time.Duration{5 * time.Second, 2 * time.Minute} {
		streamed, polled := callsIn(outage, false), callsIn(outage, true)
		t.Logf("in %v it made %d calls with streams, and %d without", outage, streamed, polled)
		if reopenings := int32(20 + outage/(4*time.Second)); streamed > polled*5/4+reopenings {
			t.Error("that is too many")
		}
	}
}

// staleFor repeats the bulletin from before the challenge for so long, with the challenge as early news.
func staleFor(length time.Duration) lie {
	var last *pb.StreamBulletinsResponse
	return altering(func(m *pb.StreamBulletinsResponse) {
		switch e := newsIn(m); {
		case !working(e):
			last = proto.CloneOf(m)
		case m.GetBulletin().GetStamp() < e.GetWorkAt()+length.Milliseconds():
			m.Bulletin, m.News, m.EarlyNews = last.GetBulletin(), last.GetNews(), m.GetNews()
		}
	})
}

// withholdSecondSignature has streams and polls give the held epoch for so long after its challenge.
func (n *fiveKeepers) withholdSecondSignature(late time.Duration) {
	held := n.until(func(*pb.Epoch) bool { return true })
	for _, k := range n.all {
		k.lie = staleFor(late).and(alteringNews(working, func(a *pb.WatchResponse) {
			if a.GetNow() < a.GetEpoch().GetWorkAt()+late.Milliseconds() {
				a.Epoch, a.CheckpointHash = held, nil
			}
		}))
	}
}

func TestWorkOnAVerifiedChallengeOutlastsAnyLateSecondSignature(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		const late = 35 * time.Second
		r := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)})
		keepers := newFiveKeepers(r, false)
		keepers.withholdSecondSignature(late)
		r.start(0, tireless, keepers.install)
		time.Sleep(10 * time.Second)
		r.release()
		if score := r.settledScore(); score < tirelessScore*99/100 {
			t.Errorf("it has a score of %d of %d", score, tirelessScore)
		}
	})
}

// A program may go by the revision of its last answer, even if that was 0.
func TestACallerThatAsksAfterRevisionZeroIsNotSentBackBeforeTheChallenge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)})
		keepers := newFiveKeepers(r, false)
		keepers.withholdSecondSignature(10 * time.Second)
		session := keepers.client.ForHost(t.Context(), r.net.Hosts[0].Signer)
		next := func(last *pb.Epoch) *pb.Epoch {
			answer, err := session.Watch(t.Context(), &pb.WatchRequest{AfterRevision: last.GetRevision(), WaitMs: longestWaitMs})
			if err != nil {
				t.Fatal(err)
			}
			return answer.GetEpoch()
		}
		e := next(nil)
		r.release()
		for !working(e) {
			e = next(e)
		}
		if e.GetRevision() != 0 {
			t.Fatal("the challenge did not come on one keeper's word")
		}
		if e = next(e); !working(e) || e.GetRevision() == 0 {
			t.Errorf("the next answer has %v, at revision %d", e.GetPhase(), e.GetRevision())
		}
	})
}
