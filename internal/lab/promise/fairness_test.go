package promise_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/promise"
	"kestrelgrid.example/assay/puzzle"
)

func (p patient) suffer(fault *history.Fault) {
	p.Faults = append(p.Faults, &history.Event{Kind: &history.Event_Fault{Fault: fault}})
}

// onModule is a sound history whose faults may cost nothing. Its first epoch runs on a sound module, and another module is broken.
func onModule(t *testing.T) patient {
	p := withFaultyKeeper(t)
	p.Faults, p.summary.Params.Puzzle = nil, puzzle.ModuleKind([]byte("sound"))
	p.suffer(&history.Fault{KeepsPlaces: true})
	p.suffer(&history.Fault{BrokenPuzzle: puzzle.ModuleKind([]byte("broken"))})
	return p
}

func TestFairnessIsJudgedUnderEveryModuleButABrokenOne(t *testing.T) {
	ailments := []ailment{
		{"a claim is lost", "lost its claim", func(p patient) { p.claim(2).Acceptance, p.claim(2).Verdict = nil, nil }},
		{"a weight is lost", "or its weight", func(p patient) { p.hosts[2].Payout.NextWeight = 0 }},
	}
	expectOf(t, onModule, "fairness", ailments)
	for _, a := range ailments {
		p := onModule(t)
		a.doctor(p)
		p.suffer(&history.Fault{BrokenPuzzle: p.summary.GetParams().GetPuzzle()})
		if slices.ContainsFunc(promise.Check(p.History), func(r promise.Result) bool { return r.Promise == "fairness" && r.Violations > 0 }) {
			t.Errorf("%s under a broken module, and that is called unfair", a.name)
		}
	}
}
