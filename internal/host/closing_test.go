package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// heldClaim holds back, on its way to the record, the first claim that is sent from some record time on.
type heldClaim struct {
	API
	record *record
	from   int64
	delay  chan time.Duration
}

func (h heldClaim) PostClaim(ctx context.Context, q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	if h.record.clock.now() >= h.from {
		select {
		case delay := <-h.delay:
			time.Sleep(delay)
		default:
		}
	}
	return h.API.PostClaim(ctx, q)
}

func TestTheClosingPostWaitsForNoEarlierOne(t *testing.T) {
	testmode.Full(t)
	// The safe post is due 1.5 s before the seal. It arrives just after the closing one, or never.
	for _, delay := range []time.Duration{1450 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r := timedRecord(t)
			held := heldClaim{record: r, from: r.until(working).GetSealAt() - 1600, delay: make(chan time.Duration, 1)}
			held.delay <- delay
			h := r.start(0, steadyPlan(), oneCore, func(c *Config) { held.API, c.API = c.API, &held })
			if share := r.shareOfPossible(r.settle()); share < 0.995 {
				t.Errorf("with the safe post held for %v, %.3f of the work was accepted", delay, share)
			}
			h.log.wantCalm(t)
		})
	}
}
