package host

import (
	"context"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// unread holds each answer that comes between two times back until the second, as a pause of the host does.
type unread struct {
	API
	record   *record
	from, to int64
}

func (u unread) Watch(ctx context.Context, q *pb.WatchRequest) (*pb.WatchResponse, error) {
	answer, err := u.API.Watch(ctx, q)
	if now := answer.GetNow(); now >= u.from && now < u.to {
		u.record.sleepUntil(u.to)
	}
	return answer, err
}

func TestKnownIssuePausedHostMissesLastRaises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := timedRecord(t)
		e := r.until(working)
		r.start(0, steadyPlan(), oneCore, func(c *Config) {
			c.API = unread{c.API, r, e.GetWorkAt() + e.GetParams().GetWorkMs()/2, e.GetSealAt() - 4000}
		})
		share := r.shareOfPossible(r.settle())
		knownbug.Want(t, share > 0.95, "after one answer was read late, the host claimed %.0f%% of its work", 100*share)
	})
}

func TestKnownIssueDebitNearSealCostsRaises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := timedRecord(t)
		e := r.until(working)
		r.start(0, steadyPlan(), oneCore)
		r.sleepUntil(e.GetSealAt() - 3000)
		covered := uint64(unitsPerMs * e.GetParams().GetWorkMs() * 9 / 10)
		r.mustApply(func() ledger.Result {
			standing := r.net.View().Standing(r.net.Hosts[0].Public())
			needed := protocol.Stake(e.GetParams(), covered) - protocol.Stake(e.GetParams(), standing.GetScore())
			debit := &pb.Transfer{Host: r.net.Hosts[0].Public(), Debit: standing.GetAccount().GetBalance() - needed}
			return r.net.Order(&pb.Order{Id: "payout", Transfers: []*pb.Transfer{debit}})
		})
		score := r.settledScore()
		knownbug.Want(t, score >= covered*95/100, "the funds cover a score of %d, and the host keeps %d", covered, score)
	})
}
