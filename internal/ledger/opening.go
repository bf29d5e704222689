package ledger

import (
	"kestrelgrid.example/assay/internal/ledger/bank"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// openerOf checks an opening against the seal, and returns its host's account.
func (s *state) openerOf(o *pb.Opening) (*bank.Account, error) {
	if err := checkOpeningShape(o); err != nil {
		return nil, err
	}
	if err := s.needSeal(o.GetEpoch(), o.GetSealId()); err != nil {
		return nil, err
	}
	a := s.bank.Of(o.GetHost())
	if a == nil || a.Claim == bank.Absent {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this key has no claim in the snapshot of epoch %d", o.GetEpoch())
	}
	if h := a.Read(); !h.Claims(o.GetScore(), o.GetRoot()) {
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "the sealed claim has score %d and root %x; open that one", h.Score, h.Root)
	}
	if err := protocol.CheckSamples(s.court.ClassOf(uint32(a.Claim)), o.GetOutputs()); err != nil {
		return nil, err
	}
	return a, nil
}

// planOpening takes what reading has found of the opening, which may be nothing.
func (s *state) planOpening(o *pb.Opening, read found) (change, error) {
	if read.opening == nil {
		a, err := s.openerOf(o)
		if err != nil {
			return nil, err
		}
		read = found{opener: a, opening: s.courtView().NewOpening(uint32(a.Claim), o.GetOutputs())}
	}
	if err := read.opener.CheckSigner(o.GetSigner()); err != nil {
		return nil, err
	}
	planned, err := s.courtView().PlanOpening(read.opening)
	return inCourt(planned), err
}
