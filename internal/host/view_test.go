package host

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// lyingOnce alters the first answer to Watch in a phase. Each call takes some time, so that a host that spins lets time pass.
type lyingOnce struct {
	API
	phase   pb.Phase
	lie     func(*pb.WatchResponse)
	lied    atomic.Bool
	watches atomic.Int32
}

func (l *lyingOnce) install(c *Config) { l.API, c.API = c.API, l }

func (l *lyingOnce) Watch(ctx context.Context, q *pb.WatchRequest) (*pb.WatchResponse, error) {
	l.watches.Add(1)
	time.Sleep(10 * time.Millisecond)
	answer, err := l.API.Watch(ctx, q)
	if answer.GetEpoch().GetPhase() == l.phase && !l.lied.Swap(true) {
		l.lie(answer)
	}
	return answer, err
}

func TestNoOneFalseAnswerWedgesAHost(t *testing.T) {
	testmode.Full(t)
	const mostWatches = 200
	for name, lie := range map[string]func(*pb.WatchResponse){
		"nothing else":  func(*pb.WatchResponse) {},
		"a later time":  func(a *pb.WatchResponse) { a.Now += 1 << 30 },
		"the last time": func(a *pb.WatchResponse) { a.Now = math.MaxInt64 },
		"no time":       func(a *pb.WatchResponse) { a.Now = 0 },
		"the number":    func(a *pb.WatchResponse) { a.Epoch.Number += 1 << 40 },
		"the phase":     func(a *pb.WatchResponse) { a.Epoch.Phase = pb.Phase_PHASE_SETTLED },
		"the attempt":   func(a *pb.WatchResponse) { a.Epoch.Attempt += 1 << 20 },
	} {
		for revision, ahead := range map[string]uint64{"a true revision": 0, "a false revision": 1 << 40} {
			t.Run(revision+" and "+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					r := newRecord(t, testScore)
					keeper := &lyingOnce{phase: pb.Phase_PHASE_WORK, lie: func(a *pb.WatchResponse) {
						a.Epoch.Revision += ahead
						lie(a)
					}}
					r.start(0, honest, keeper.install)
					r.until(working)
					time.Sleep(answerLife + 2*millis(shortestWaitMs))
					if watches := keeper.watches.Load(); watches > mostWatches {
						t.Errorf("the host asked %d times", watches)
					}
					r.settle()
					r.wantPaid(r.settle(), 0, testScore)
				})
			})
		}
	}
}

func TestAFalsePhaseDoesNotCostTheEpoch(t *testing.T) {
	for _, c := range []struct{ is, said pb.Phase }{
		{pb.Phase_PHASE_WORK, pb.Phase_PHASE_SEALED},
		{pb.Phase_PHASE_WORK, pb.Phase_PHASE_SETTLED},
		{pb.Phase_PHASE_VALIDATION, pb.Phase_PHASE_SETTLED},
	} {
		t.Run(c.said.String()+" in "+c.is.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRecord(t, testScore)
				keeper := &lyingOnce{phase: c.is, lie: func(a *pb.WatchResponse) { a.Epoch.Phase = c.said }}
				r.start(0, honest, keeper.install)
				r.wantPaid(r.settle(), 0, testScore)
			})
		})
	}
}
