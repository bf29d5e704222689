package court

import (
	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// IsOpened reports whether a sealed claim has been opened.
func (c *Court) IsOpened(claim uint32) bool { return c.opened.has(claim) }

// NewOpening is ReadOpening with none of the work that can be done ahead.
func (s *View) NewOpening(claim uint32, outputs []byte) *Opening {
	return &Opening{claim: claim, outputs: vote.Opened(outputs), hasFailedSample: protocol.FailedSamples(s.ClassOf(claim), outputs) > 0}
}

// PlanOpening returns what a claim's valid opening changes.
func (s *View) PlanOpening(o *Opening) (Change, error) {
	claim := o.claim
	switch {
	case s.IsOpened(claim):
		return nil, nil
	case s.status(claim).closed():
		return nil, pb.Refuse(pb.Reason_REASON_TOO_LATE, "the claim stayed unopened for too long, and is abandoned")
	}
	return func() {
		s.open(claim, o.outputs, s.Stamp)
		if o.hasFailedSample {
			s.change(claim, func(to *status) { to.hasFailedSample = true })
		}
		s.counts().Opened++
		if s.hasCommittee(claim) {
			s.counts().Slots += committee.Slots
			s.countEarlyVotes(o)
		}
		s.dockets[claim].early.Store(nil)
		s.touch(claim)
	}, nil
}
