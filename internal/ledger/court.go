package ledger

import (
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The ledger says who has spoken and when, and the court does the counting. journal/court.md has the reasons.

func (l *Ledger) openCourt() {
	l.court = court.New(court.Config{Network: l.network, Epoch: l.summary, Table: l.table, Claims: l.snapshot.claims, Publish: l.addFact})
}

// courtView returns the court as of this entry. The seed must exist.
func (s *state) courtView() *court.View { return &court.View{Court: s.court, Moment: s.moment()} }

// moment is apart from courtView so that courtView is inlined, and its result can stay on the stack.
func (s *state) moment() court.Moment {
	return court.Moment{
		Index: s.index, Stamp: s.now, Epoch: s.summary, Roster: s.roster, NextFact: s.nextFact(),
		ValidationMs: s.windows.validationMs, PastMidpoint: s.clock.pastMidpoint, PastSecondDeadline: s.clock.pastSecondDeadline,
	}
}

// inCourt makes a court's change one of the ledger's.
func inCourt(planned court.Change) change {
	if planned == nil {
		return nil
	}
	return func(*Ledger) { planned() }
}

func (s *state) planRuling(r *pb.Ruling) (change, error) {
	if err := s.needEpoch(r.GetEpoch()); err != nil || s.court == nil {
		return nil, err
	}
	return inCourt(s.courtView().PlanRuling(r)), nil
}

func (s *state) planCall(call *pb.Call) (change, error) {
	if err := s.needEpoch(call.GetEpoch()); err != nil || s.court == nil {
		return nil, err
	}
	return inCourt(s.courtView().PlanCall(call)), nil
}
