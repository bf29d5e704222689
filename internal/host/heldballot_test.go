package host

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

// heldBallots lets no ballot reach the record before a signal.
type heldBallots struct {
	API
	until   <-chan struct{}
	ballots *atomic.Int64
}

func (h heldBallots) PostBallot(ctx context.Context, q *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	h.ballots.Add(1)
	select {
	case <-h.until:
	case <-ctx.Done():
	}
	return h.API.PostBallot(ctx, q)
}

func TestVotesThatWaitForAHeldBallotAreSentAtTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, release := newRecord(t, equalWeights(100)...), make(chan struct{})
		defer close(release)
		r.write(func() {
			for _, h := range r.net.Hosts[1:] {
				h.Claim(testScore, 0) // a check costs the same, and the test far less
			}
		})
		var ballots atomic.Int64
		r.start(0, Plan{}, oneCore, func(c *Config) { c.API = heldBallots{c.API, release, &ballots} },
			afterStep(func(ctx context.Context, _ []vote.Check) error { return sleep(ctx, 300*time.Millisecond) }))
		deadline := r.until(sealed).GetDeadline()
		r.sleepUntil(deadline - 1000)
		before := ballots.Load()
		r.sleepUntil(deadline + 2000)
		if after := ballots.Load(); before != 1 || after != 2 {
			t.Errorf("it had posted %d ballots before the deadline, and %d after it", before, after)
		}
	})
}
