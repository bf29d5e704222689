package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// crowdedSeal stands in for cores that a crowd's closing posts fill: a claim that is sent in the last moments waits as long as those last.
type crowdedSeal struct {
	*record
	lasts time.Duration
}

func (c crowdedSeal) install(config *Config) { config.API = c }

func (c crowdedSeal) PostClaim(ctx context.Context, q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	var left time.Duration
	c.read(func() { left = millis(c.net.View().Summary().GetSealAt() - c.clock.now()) })
	if left < c.lasts {
		if err := sleep(ctx, c.lasts); err != nil {
			return nil, err
		}
	}
	return c.record.PostClaim(ctx, q)
}

func TestKnownIssueACrowdAtTheSealCostsPay(t *testing.T) {
	claimed := func(queue time.Duration) (share float64) {
		synctest.Test(t, func(t *testing.T) {
			r := newRecord(t, equalWeights(1)...)
			r.start(0, tireless, crowdedSeal{r, queue}.install)
			share = float64(r.settledScore()) / tirelessScore
		})
		return share
	}
	calm := claimed(0)
	if calm < 0.98 {
		t.Fatalf("with no crowd, it claimed %.3f of its work", calm)
	}
	lost := 1 - claimed(2*time.Second)/calm
	knownbug.Want(t, lost < 0.001, "a queue of 2 s cost %.1f%% of the score", 100*lost)
}
