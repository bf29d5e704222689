package ledger

import (
	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

func (s *state) planOpening(o *pb.Opening) (change, error) {
	if err := s.needSeal(o.GetEpoch(), o.GetSealId()); err != nil {
		return nil, err
	}
	a := s.bank.of(o.GetHost())
	if a == nil || a.claim == absent {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this key has no claim in the snapshot of epoch %d", o.GetEpoch())
	}
	index, h, size := uint32(a.claim), a.read(), puzzle.Samples*protocol.Layout(s.summary).OutputSize()
	switch {
	case !h.claims(o.GetScore(), o.GetRoot()):
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "the sealed claim has score %d and root %x; open that one", h.score, h.root)
	case len(o.GetOutputs()) != size:
		return nil, malformed("an opening in epoch %d has %d bytes of outputs, not %d", o.GetEpoch(), size, len(o.GetOutputs()))
	case s.voting.opened(index):
		return nil, nil
	case s.voting.status(index).closed():
		return nil, pb.Refuse(pb.Reason_REASON_TOO_LATE, "the claim stayed unopened for too long, and is abandoned")
	}
	return func(l *Ledger) { l.open(index, o.GetOutputs()) }, nil
}

func (l *Ledger) open(index uint32, outputs []byte) {
	l.voting.open(index, outputs, l.now)
	l.counts().Opened++
	if l.hasCommittee(index) {
		l.counts().Slots += committee.Slots
	}
	l.touch(index)
}
