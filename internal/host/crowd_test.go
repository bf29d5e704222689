package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// crowdedSeal stands in for cores that a crowd fills: a claim that is sent in the last moments waits as long as those last.
type crowdedSeal struct {
	*record
	lasts time.Duration
	// atServers is set if it waits on its way to a keeper, as notes then do too. Otherwise it waits in the keeper's queue.
	atServers bool
}

func (c crowdedSeal) install(config *Config) { config.API = c }

func (c crowdedSeal) wait(ctx context.Context) error {
	var left time.Duration
	c.read(func() { left = millis(c.net.View().Summary().GetSealAt() - c.clock.now()) })
	if left >= c.lasts {
		return nil
	}
	return sleep(ctx, c.lasts)
}

func (c crowdedSeal) PostClaim(ctx context.Context, q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	if err := c.wait(ctx); err != nil {
		return nil, err
	}
	return c.record.PostClaim(ctx, q)
}

func (c crowdedSeal) PostNote(ctx context.Context, q *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	if c.atServers && c.wait(ctx) != nil {
		return nil, ctx.Err()
	}
	return c.record.PostNote(ctx, q)
}

// lostToAQueue returns the share of its score that a wait of 2 s costs a host.
func lostToAQueue(t *testing.T, atServers bool) float64 {
	claimed := func(queue time.Duration) (share float64) {
		synctest.Test(t, func(t *testing.T) {
			r := newRecord(t, equalWeights(1)...)
			r.start(0, tireless, crowdedSeal{r, queue, atServers}.install)
			share = float64(r.settledScore()) / tirelessScore
		})
		return share
	}
	calm := claimed(0)
	if calm < 0.98 {
		t.Fatalf("with no crowd, it claimed %.3f of its work", calm)
	}
	return 1 - claimed(2*time.Second)/calm
}

func TestAQueueAtTheKeepersCostsNoPay(t *testing.T) {
	if lost := lostToAQueue(t, false); lost >= 0.001 {
		t.Errorf("a queue of 2 s cost %.1f%% of the score", 100*lost)
	}
}

func TestKnownIssueACrowdAtTheSealCostsPay(t *testing.T) {
	lost := lostToAQueue(t, true)
	knownbug.Want(t, lost < 0.001, "a queue of 2 s cost %.1f%% of the score", 100*lost)
}
