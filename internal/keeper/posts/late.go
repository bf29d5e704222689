package posts

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var errSealPending = serve.Overloaded(time.Second, "the seal is due, so no claim is taken unless an outage moves it")

// viewOnceInTime returns the ledger for some commands that have just arrived. The rules forgive a claim its way from here to
// the log, so one that arrives after the seal is due must not get there. It waits until the seal has come, or has moved.
func (s *Intake) viewOnceInTime(ctx context.Context, commands []*pb.Command) (*ledger.View, error) {
	hasClaim := slices.ContainsFunc(commands, func(c *pb.Command) bool { return c.GetClaim() != nil })
	for giveUpAt := time.Now().Add(longestQueued); time.Now().Before(giveUpAt); {
		view, err := s.Health.ViewInService()
		if err != nil || !hasClaim || view.Phase() != pb.Phase_PHASE_WORK || s.Now() <= view.Summary().GetSealAt() {
			return view, err
		}
		if err := s.Health.AwaitRevision(ctx, view.Summary().GetRevision(), time.Until(giveUpAt)); err != nil {
			return nil, err
		}
	}
	return nil, errSealPending
}
