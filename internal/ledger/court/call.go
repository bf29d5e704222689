package court

import (
	"maps"
	"math"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// callers is what each keeper has asked of second committees in the epoch, by its ID. It is replaced, never changed.
type callers map[uint64]caller

// caller counts the claims that a keeper has called, and the most that it has wanted to.
type caller struct{ called, wanted int }

// quota returns how many claims a keeper may call in all: as many as one other has wanted.
// So a faulty keeper calls none in a calm epoch, and at most doubles the calls of a busy one.
func (all callers) quota(keeper uint64, keepers int) (most int) {
	if keepers < confirmations {
		return math.MaxInt
	}
	for id, other := range all {
		if id != keeper {
			most = max(most, other.wanted)
		}
	}
	return most
}

// PlanCall returns what a call of this epoch changes.
func (s *View) PlanCall(call *pb.Call) Change {
	keeper := call.GetKeeper()
	if !s.isKeeper(keeper) {
		return nil
	}
	all, _ := s.callers.Load().(callers)
	was, claims := all[keeper], s.callable(call.GetClaims())
	granted := min(len(claims), max(all.quota(keeper, len(s.Roster.GetKeepers()))-was.called, 0))
	now := caller{called: was.called + granted, wanted: max(was.wanted, was.called+len(claims))}
	if now == was {
		return nil
	}
	return func() {
		next := callers{}
		maps.Copy(next, all)
		next[keeper] = now
		s.callers.Store(next)
		s.lastCallIn.Store(s.Index)
		for _, claim := range claims[:granted] {
			second := &secondCommittee{calledAt: s.Stamp, listed: s.listable(claim), cast: &s.secondCast[claim]}
			s.dockets[claim].listed, s.calledIn[claim] = second.listed, s.Index
			s.called.add(claim)
			s.change(claim, func(to *status) { to.second = second })
			s.counts().Called++
			s.touch(claim)
		}
	}
}

// callable returns those of the claims that can be called now, each once.
func (s *View) callable(claims []uint32) (found []uint32) {
	seen := protocol.NewBitmap(len(s.claims))
	for _, claim := range claims {
		if !s.listable(claim).Empty() && !seen.Has(claim) {
			seen.Add(claim)
			found = append(found, claim)
		}
	}
	return found
}

// listable returns the samples for which a claim can be called now.
func (s *View) listable(claim uint32) vote.Samples {
	if !s.awaitsCover(claim) || s.rounds[1] == nil || s.votingClosed(protocol.SecondRound) || s.claims[claim].small {
		return vote.Samples{}
	}
	known := s.status(claim)
	// A claim that was opened in this very entry may have votes in it too.
	if known.second != nil || s.claims[claim].openedAt.Load() >= s.Stamp {
		return vote.Samples{}
	}
	return s.uncovered(claim, known).Without(s.coveringOf(claim).spot).Without(known.disputed)
}
