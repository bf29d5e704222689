//go:build external

package planted

import (
	"slices"
	"strings"
	"testing"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
)

func TestEachCheckerCatchesItsPlantedBugs(t *testing.T) {
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			if !slices.ContainsFunc(play(t, bug.scenario, bug.mutations...).Violations, func(v report.Violation) bool {
				return v.Promise == bug.promise && strings.Contains(v.Detail, bug.words)
			}) {
				t.Errorf("%s did not report %q", bug.promise, bug.words)
			}
		})
	}
}

// The faults and attacks that expose the bugs must not be what the checkers object to.
func TestTheSameRunsPassWithoutTheBugs(t *testing.T) {
	for name, same := range map[string]struct {
		scenario  string
		mutations []bt.Mutation
	}{
		"cut off":                             {steadyVotes + cutOff, nil},
		"cut off and killed":                  {steadyVotes + cutOffAndKilled, []bt.Mutation{lostProposal, trustingHosts}},
		"power cut":                           {steadyVotes + allKilled, nil},
		"late power cut":                      {steadyVotes + allKilledLate, []bt.Mutation{noteClaim, fewBallots, trustingHosts}},
		"cut off and killed, with real hosts": {steadyVotes + cutOffAndKilled, []bt.Mutation{lostProposal}},
		"late power cut, with real hosts":     {steadyVotes + allKilledLate, []bt.Mutation{noteClaim, fewBallots}},
		"thin votes":                          {thinVotes, nil},
		"absent":                              {absent, nil},
		"captured":                            {captured, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := play(t, same.scenario, append([]bt.Mutation{powerCut}, same.mutations...)...); len(r.Violations) > 0 {
				t.Errorf("violations: %v", r.Violations)
			}
		})
	}
}
