package court

import (
	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// IsOpened reports whether a sealed claim has been opened.
func (c *Court) IsOpened(claim uint32) bool {
	return c.openedBits[claim/64].Load()&(1<<(claim%64)) != 0
}

// PlanOpening returns what a claim's valid opening changes.
func (s *Sitting) PlanOpening(claim uint32, outputs []byte) (Change, error) {
	switch {
	case s.IsOpened(claim):
		return nil, nil
	case s.status(claim).closed():
		return nil, pb.Refuse(pb.Reason_REASON_TOO_LATE, "the claim stayed unopened for too long, and is abandoned")
	}
	return func() {
		s.open(claim, outputs, s.Stamp)
		if protocol.FailedSamples(s.Epoch, outputs) > 0 {
			s.change(claim, func(to *status) { to.hasFailedSample = true })
		}
		s.counts().Opened++
		if s.hasCommittee(claim) {
			s.counts().Slots += committee.Slots
		}
		s.touch(claim)
	}, nil
}
