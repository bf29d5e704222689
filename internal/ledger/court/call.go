package court

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// PlanCall returns what a call of this epoch changes.
func (s *Sitting) PlanCall(call *pb.Call) Change {
	callable := func(claim uint32) bool { return !s.listable(claim).Empty() }
	if !s.isKeeper(call.GetKeeper()) || !slices.ContainsFunc(call.GetClaims(), callable) {
		return nil
	}
	return func() {
		for _, claim := range call.GetClaims() {
			if listed := s.listable(claim); !listed.Empty() {
				s.change(claim, func(to *status) { to.second = &secondCommittee{calledAt: s.Stamp, calledIn: s.Index, listed: listed} })
				s.counts().Called++
				s.touch(claim)
			}
		}
	}
}

// listable returns the samples for which a claim can be called now.
func (s *Sitting) listable(claim uint32) vote.Samples {
	if !s.awaitsCover(claim) || s.rounds[1] == nil || s.votingClosed(protocol.SecondRound) || s.claims[claim].small {
		return vote.Samples{}
	}
	known := s.status(claim)
	// A claim that was opened in this very entry may have votes in it too.
	if known.second != nil || s.claims[claim].openedAt.Load() >= s.Stamp {
		return vote.Samples{}
	}
	return s.uncovered(claim, known).Without(vote.Spot()).Without(known.disputed)
}
