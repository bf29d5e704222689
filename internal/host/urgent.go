package host

import (
	"context"

	"kestrelgrid.example/assay/client"
)

// urgently has a poll go to several servers, so that one which hangs cannot hold the challenge back. That also keeps connections
// ready for the closing post. Polls for the seed and during the votes go to one, since servers are busiest then.
func (v *view) urgently(ctx context.Context, waitMs int64) context.Context {
	e, endsAt := v.epoch, v.clock.now()+waitMs
	fromSeal := e.GetSealAt() != 0 && endsAt >= e.GetSealAt()
	pastVotes := e.GetSeal() != nil && endsAt >= e.GetDeadline()
	if waitMs == 0 || e == nil || fromSeal && !pastVotes {
		return ctx
	}
	return client.Urgently(ctx)
}
