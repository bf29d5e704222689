package posts

import (
	"context"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// longestSpare is how long before the seal a keeper takes spare copies. Earlier, a relay has time to notice a lost keeper and post again.
const longestSpare = 1500 * time.Millisecond

// KeepSpares takes copies of claims that another keeper was asked to log. When the seal is due, it posts those that the record still lacks.
// The seal needs the heartbeats of a majority, and this keeper's wait for the copies. So a claim that reaches any majority in time is sealed.
func (s *Intake) KeepSpares(ctx context.Context, claims []*pb.Claim) error {
	view, err := s.Health.ViewInService()
	if err != nil {
		return err
	}
	untilSeal := time.Duration(view.Summary().GetSealAt()-s.Now()) * time.Millisecond
	if view.Phase() != pb.Phase_PHASE_WORK || untilSeal < 0 || untilSeal > longestSpare {
		return nil
	}
	spares := make([]*post, len(claims))
	for i, claim := range claims {
		spares[i] = s.newPost(view, &pb.Command{Kind: &pb.Command_Claim{Claim: claim}})
	}
	s.holdHeartbeats(spares)
	time.Sleep(untilSeal)
	// The sender may be lost together with the other keeper.
	return s.enqueue(context.WithoutCancel(ctx), s.stillNeeded(spares))
}

// stillNeeded drops the spares that would change nothing. As a rule that is all, so they cost no place in the queue and no signature check.
func (s *Intake) stillNeeded(spares []*post) (needed []*post) {
	view := s.Core.View()
	for _, p := range spares {
		if view.Preview(p.command).Changes {
			needed = append(needed, p)
		} else {
			p.left()
		}
	}
	return needed
}
