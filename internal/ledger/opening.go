package ledger

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// readOpening checks an opening against the seal, and returns its host's account.
func (s *state) readOpening(o *pb.Opening) (*account, error) {
	if err := checkOpeningShape(o); err != nil {
		return nil, err
	}
	if err := s.needSeal(o.GetEpoch(), o.GetSealId()); err != nil {
		return nil, err
	}
	a := s.bank.of(o.GetHost())
	if a == nil || a.claim == absent {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this key has no claim in the snapshot of epoch %d", o.GetEpoch())
	}
	if h := a.read(); !h.claims(o.GetScore(), o.GetRoot()) {
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "the sealed claim has score %d and root %x; open that one", h.score, h.root)
	}
	if err := protocol.CheckSamples(s.summary, o.GetOutputs()); err != nil {
		return nil, err
	}
	return a, nil
}

// planOpening takes the host's account if readOpening has found it already, and otherwise nil.
func (s *state) planOpening(o *pb.Opening, a *account) (_ change, err error) {
	if a == nil {
		a, err = s.readOpening(o)
	}
	if err != nil {
		return nil, err
	}
	if err := a.checkSigner(o.GetSigner()); err != nil {
		return nil, err
	}
	planned, err := s.sitting().PlanOpening(uint32(a.claim), o.GetOutputs())
	return inCourt(planned), err
}
