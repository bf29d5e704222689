package planted

import (
	"flag"
	"strings"
	"testing"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/soak"
)

var plantInSoak = flag.Bool("soak", false, "play a soak's schedule with each of its planted bugs, which takes minutes")

func TestTheSoakCatchesAStoppedMajorityAndAFalseAccusation(t *testing.T) {
	const fourKeepers = 4
	for failure, bug := range map[string]bt.Mutation{
		"the run has stalled": bt.Drop("pass-on-commit"),
		"were deposed":        bt.Rewrite("name-only-the-guilty", "$a.isToBlame", "$a.replaced != nil"),
	} {
		t.Run(failure, func(t *testing.T) {
			t.Parallel()
			_, err := bt.Overlay(t.TempDir(), bug)
			if check(t, err); !*plantInSoak {
				return // the bug fits the code; -soak plays it
			}
			binary, err := bt.Program(t.TempDir(), bug)
			check(t, err)
			config := soak.Config{Binary: binary, Generate: scenario.GenerateMajority, FirstSeed: fourKeepers, Runs: 1, Parallel: 1, Dir: t.TempDir()}
			var result soak.Result
			check(t, soak.Play(t.Context(), config, func(r soak.Result) { result = r }))
			if !strings.Contains(result.Failure, failure) {
				t.Errorf("the soak says %q", result.Failure)
			}
		})
	}
}
