package polls

import (
	"context"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// awaitNews waits for a later revision. If that says only that the challenge is being signed, it waits for the
// challenge too: a distant host would still be asking again when that came, and would begin its work late.
func (s *Service) awaitNews(ctx context.Context, after uint64, wait time.Duration) error {
	if after == 0 {
		return nil
	}
	dueAt := time.Now().Add(wait)
	if err := s.Health.AwaitRevision(ctx, after, wait); err != nil {
		return err
	}
	e := s.Latest.State().Epoch
	if e.GetPhase() != pb.Phase_PHASE_CHALLENGE {
		return nil
	}
	return s.Health.AwaitRevision(ctx, e.GetRevision(), time.Until(dueAt))
}
