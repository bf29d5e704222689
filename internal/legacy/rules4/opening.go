package rules4

import (
	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// readOpening checks an opening against the seal, and returns its host's account.
func (s *Epoch) readOpening(o *pb.Opening) (*account, error) {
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
	h, size := a.read(), puzzle.Samples*protocol.Layout(s.summary).OutputSize()
	switch {
	case !h.claims(o.GetScore(), o.GetRoot()):
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "the sealed claim has score %d and root %x; open that one", h.score, h.root)
	case len(o.GetOutputs()) != size:
		return nil, malformed("an opening in epoch %d has %d bytes of outputs, not %d", o.GetEpoch(), size, len(o.GetOutputs()))
	}
	if err := protocol.CheckSamples(s.summary, o.GetOutputs()); err != nil {
		return nil, err
	}
	return a, nil
}

func (s *Epoch) planOpening(o *pb.Opening) (change, error) {
	a, err := s.readOpening(o)
	if err != nil {
		return nil, err
	}
	if err := a.checkSigner(o.GetSigner()); err != nil {
		return nil, err
	}
	index := uint32(a.claim)
	switch {
	case s.voting.opened(index):
		return nil, nil
	case s.voting.status(index).closed():
		return nil, pb.Refuse(pb.Reason_REASON_TOO_LATE, "the claim stayed unopened for too long, and is abandoned")
	}
	return func(l *Ledger) { l.open(index, o.GetOutputs()) }, nil
}

func (l *Ledger) open(index uint32, outputs []byte) {
	l.voting.open(index, outputs, l.now)
	if protocol.FailedSamples(l.summary, outputs) > 0 {
		l.voting.change(index, func(to *status) { to.hasFailedSample = true })
	}
	l.counts().Opened++
	if l.hasCommittee(index) {
		l.counts().Slots += committee.Slots
	} else {
		l.noteLateOpening()
	}
	l.touch(index)
}
