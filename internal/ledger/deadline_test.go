package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// escalatingTrial returns a trial that has just passed its first deadline. Its claim
// was called some time after the seed, and keepers have since covered it themselves.
func escalatingTrial(t *testing.T, calledAfterMs int64) *trial {
	t.Helper()
	tr := calledTrial(t, calledAfterMs)
	tr.Stalled = false
	tr.Rule()
	tr.pastDeadline()
	return tr
}

func TestASecondCommitteeWhoseSlotsAreOwedHasUntilItsDeadline(t *testing.T) {
	tr := escalatingTrial(t, 5000)
	tr.wantFacts(accepted, undecided, upheld)
	tr.RunTo(tr.epoch().Summary().GetSecondDeadline() - 2000)
	tr.Now = tr.epoch().Summary().GetSecondDeadline()
	busy, _ := tr.checkers()
	var ballots []*pb.Command
	for _, s := range busy {
		ballots = append(ballots, s.BallotCommand(s.BallotOf(second, s.VoteOn(second, s.Place, tr.right()))))
	}
	for _, result := range tr.Log(ballots...) {
		wantFates(t, result, counted)
	}
	e := tr.Settle().Summary()
	equal(t, "the wait after the second deadline", e.GetSettledAt()-e.GetSecondDeadline(), 1)
	equal(t, "slots owed and done", tr.secondSlots(), [2]uint64{64, 64})
}

func TestACallThatIsTooLateToBeOwedDelaysNoSettlement(t *testing.T) {
	equal(t, "the phase", escalatingTrial(t, window-1000).epoch().Phase(), pb.Phase_PHASE_SETTLED)
}

func TestAnOutageInEscalationExcusesDutiesOnlyIfVotesAreStillOwed(t *testing.T) {
	tr := escalatingTrial(t, 5000)
	tr.outage(6000)
	tr.Settle()
	tr.wantSlots(0, 0, tr.validators...)

	tr = sealedTrial(t, score)
	tr.pastDeadline()
	tr.outage(6000)
	equal(t, "excused with no second committee", tr.Settle().Summary().GetDutiesExcused(), false)
}

func TestAnOrderThatShortensASealedEpochsWindowsExcusesItsDuties(t *testing.T) {
	starts := map[string]func() *trial{
		"before the seed": func() *trial {
			tr := newTrial(t, ledgertest.Config{})
			tr.RunWhile(func() bool { return tr.epoch().Phase() < pb.Phase_PHASE_SEALED })
			return tr
		},
		"in validation": func() *trial { return calledTrial(t, 5000) },
		"in escalation": func() *trial { return escalatingTrial(t, 5000) },
	}
	for _, c := range []struct {
		start   string
		tune    func(*pb.Params)
		excused bool
	}{
		{"before the seed", func(p *pb.Params) { p.ValidationMs /= 10 }, true},
		{"in validation", func(p *pb.Params) { p.EscalationMs /= 10 }, true},
		{"in escalation", func(p *pb.Params) { p.EscalationMs /= 10 }, true},
		{"in escalation", func(p *pb.Params) { p.ValidationMs /= 10 }, false},
		{"in escalation", func(p *pb.Params) { p.EscalationMs *= 10 }, false},
	} {
		tr, p := starts[c.start](), ledgertest.Params()
		c.tune(p)
		accept(t, tr.Order(&pb.Order{Id: "windows", Params: p, AtOnce: true}))
		tr.Stalled = false
		tr.RunWhile(func() bool { return tr.Open().Number() == tr.number })
		if got := tr.epoch().Summary().GetDutiesExcused(); got != c.excused {
			t.Errorf("%s, with {%v}: excused is %v", c.start, p, got)
		}
	}
}
