package host

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// distantPolls delays polls on both ways. It counts those that were sent, are under way, and are held by the server.
type distantPolls struct {
	API
	oneWay               time.Duration
	sent, underWay, held atomic.Int64
}

func (d *distantPolls) install(c *Config) { d.API, c.API = c.API, d }

func (d *distantPolls) Watch(ctx context.Context, q *pb.WatchRequest) (*pb.WatchResponse, error) {
	d.sent.Add(1)
	d.underWay.Add(1)
	defer d.underWay.Add(-1)
	if err := sleep(ctx, d.oneWay); err != nil {
		return nil, err
	}
	d.held.Add(1)
	response, err := d.API.Watch(ctx, q)
	d.held.Add(-1)
	if err != nil {
		return nil, err
	}
	return response, sleep(ctx, d.oneWay)
}

func TestAHostThatAwaitsAChallengeSendsOnePollAWaitAndLeavesNoGap(t *testing.T) {
	testmode.Full(t)
	const waits, far, overloaded = 20, 150 * time.Millisecond, 3 * time.Second
	for _, oneWay := range []time.Duration{far, overloaded} {
		synctest.Test(t, func(t *testing.T) {
			r, polls := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)}), &distantPolls{oneWay: oneWay}
			h := r.start(0, honest, polls.install)
			time.Sleep(4*oneWay + time.Millisecond)
			polls.sent.Store(0)
			wait := millis(h.view.Load().pollMs())
			for end := time.Now().Add(waits * wait); time.Now().Before(end); time.Sleep(far) {
				if n := polls.underWay.Load(); n > 2 {
					t.Fatalf("%v from the server, %d polls are under way", oneWay, n)
				}
				if oneWay == far && polls.held.Load() == 0 {
					t.Fatal("the server holds no poll")
				}
			}
			most := int64(waits)
			if oneWay == overloaded {
				most = 1 + int64(waits*wait/(wait+2*oneWay))
			}
			if n := polls.sent.Load(); n > most {
				t.Errorf("%v from the server, it sent %d polls in %d waits", oneWay, n, waits)
			}
		})
	}
}
