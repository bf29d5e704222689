package notes

import (
	"slices"
	"sync"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Sieve picks the notes that a keeper passes on to the others, so that a host can cost their links only so much, and a
// stranger nothing. It knows only what this keeper has passed on: that another has sent it a note does not show that all have it.
// It is safe for concurrent use.
type Sieve struct {
	// Keeper is the ID of that keeper.
	Keeper uint64

	mu     sync.Mutex
	sealAt int64
	passed map[protocol.Key][]*pb.Claim
}

// Sift returns the notes that could raise a claim, and have not been passed on for the coming seal. A host's first
// pass unchecked, and later ones only if they are valid. So no forgery takes the place of a real one.
func (s *Sieve) Sift(view *ledger.View, claims []*pb.Claim) []*pb.Claim {
	const mostUnchecked = mostInterim + protocol.NotesAKeeper
	sealAt := view.Summary().GetSealAt()
	wanted := slices.DeleteFunc(slices.Clone(claims), func(c *pb.Claim) bool { return !view.WantsNote(s.Keeper, sealAt, c) })
	unchecked, further := s.admit(sealAt, wanted, mostUnchecked)
	var valid []*pb.Claim
	for i, err := range view.Verifier().VerifyNotes(further) {
		if err == nil {
			valid = append(valid, further[i])
		}
	}
	checked, _ := s.admit(sealAt, valid, mostUnchecked+mostValid)
	return append(unchecked, checked...)
}

// admit drops copies, and notes the others as passed on, up to so many for each host.
func (s *Sieve) admit(sealAt int64, claims []*pb.Claim, most int) (admitted, further []*pb.Claim) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sealAt != s.sealAt || s.passed == nil {
		s.sealAt, s.passed = sealAt, map[protocol.Key][]*pb.Claim{}
	}
	for _, claim := range claims {
		key := protocol.Key(claim.GetHost())
		switch earlier := s.passed[key]; {
		case slices.ContainsFunc(earlier, func(other *pb.Claim) bool { return areAlike(claim, other) }):
		case len(earlier) < most:
			s.passed[key], admitted = append(earlier, claim), append(admitted, claim)
		default:
			further = append(further, claim)
		}
	}
	return admitted, further
}
