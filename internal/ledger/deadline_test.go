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

func TestASecondCommitteeThatWasNoLongerNeededCostsNoPay(t *testing.T) {
	tr := escalatingTrial(t, 5000)
	tr.wantFacts(accepted, undecided, upheld)
	busy, _ := tr.checkers()
	for _, s := range busy[:10] {
		wantFates(t, s.Cast(s.BallotOf(second, s.VoteOn(second, s.Place, tr.right()))), counted)
	}
	tr.Settle()
	equal(t, "slots owed and done", tr.secondSlots(), [2]uint64{10, 10})
}

func TestASecondCommitteeThatIsNeededToTheEndIsOwedAndMayVoteLate(t *testing.T) {
	for calledAfterMs, owed := range map[int64]uint64{5000: 64, window - 1000: 2} {
		tr := calledTrial(t, calledAfterMs)
		busy, _ := tr.checkers()
		tr.pastDeadline()
		for i, fate := range []pb.Fate{counted, pb.Fate_FATE_LATE} {
			tr.RunTo(tr.epoch().Summary().GetSecondDeadline() + int64(i))
			wantFates(t, busy[i].Cast(busy[i].BallotOf(second, busy[i].VoteOn(second, busy[i].Place, tr.right()))), fate)
		}
		tr.Stalled = false
		tr.Settle()
		equal(t, "slots owed and done", tr.secondSlots(), [2]uint64{owed, 2})
	}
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
