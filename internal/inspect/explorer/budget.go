package explorer

import (
	"context"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// docs/explorer.md states these limits.
const (
	callsASecond = 200
	callsAtOnce  = 2
)

var errBusy = pb.Refuse(pb.Reason_REASON_OVERLOADED, "more pages are being asked for than this explorer may read from the keepers")

// budget bounds the load on keepers: cheap calls by their rate, and costly ones by how many are under way.
type budget struct {
	rate  *rate.Limiter
	calls *semaphore.Weighted
}

func newBudget() budget {
	return budget{rate.NewLimiter(callsASecond, callsASecond), semaphore.NewWeighted(callsAtOnce)}
}

// spend runs one call within the budget. It refuses at once if its turn would come too late.
func (b budget) spend(ctx context.Context, do func() error) error {
	if b.rate.Wait(ctx) != nil || b.calls.Acquire(ctx, 1) != nil {
		return errBusy
	}
	defer b.calls.Release(1)
	return do()
}
