//go:build external

package planted

import (
	"fmt"
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
)

// The hosts that inflate are the bait: they pad next to nothing, and open whatever their compiler gives.
const onAModule = `
seed = 1
epochs = 1
keepers = %d
swarms = 2
timing = { work = "3s", validation = "6s", escalation = "4s" }
puzzle = { kind = %q, cost = 1 }
hosts = { count = 12, weights = "equal", mean_score = 512 }
group = [{ behaviour = "inflate", count = 2, factor = 1.01 }, { behaviour = "fake", count = 3 }]
`

// playWithBug plays one epoch, in which an engine gives wrong outputs wherever a condition holds.
func playWithBug(t *testing.T, keepers int, condition string) *report.Report {
	return playTextWithBug(t, fmt.Sprintf(onAModule, keepers, mixModule(t)), condition)
}

func mixModule(t *testing.T) string {
	module, err := filepath.Abs("../../../../puzzle/wasm/wasmtest/modules/mix.wasm")
	check(t, err)
	return module
}

func playTextWithBug(t *testing.T, text, condition string, more ...buildtest.Mutation) *report.Report {
	bug := buildtest.Rewrite("engine-result", "$e.run($ctx, $unit, $cost)", "$e.run($ctx, inject.Miscompiled($unit, "+condition+"), $cost)")
	r := playScenario(t, text, append(more, bug)...)
	if len(r.Epochs) != 1 {
		t.Fatalf("%d epochs ended", len(r.Epochs))
	}
	return r
}

func TestAnEpochEndsThoughTheOnlyTwoKeepersDisagree(t *testing.T) {
	r := playWithBug(t, 2, "inject.IsFirstKeeper()")
	e := r.Epochs[0]
	// The faulty keeper comes first for about half of the honest claims, and disputes those.
	if caught := e.Fake.Failed + e.Fake.Rejected; e.Honest.Abandoned == 0 || caught < 3 || len(r.Violations) > 0 {
		t.Errorf("%d honest claims were given up, and %d fakes caught; violations %v", e.Honest.Abandoned, caught, r.Violations)
	}
}

func TestABugInOneEngineBurnsNoHonestBondAndPassesNoFake(t *testing.T) {
	for name, c := range map[string]struct {
		engine, where string
		// spoilsWork is set if the hosts' own outputs are wrong. Honest ones then open nothing, and the bait is false.
		spoilsWork bool
	}{
		"the hosts' compiler":    {"the compiler", "!inject.IsKeeper()", true},
		"the keepers' compiler":  {"the compiler", "inject.IsKeeper()", false},
		"everyone's compiler":    {"the compiler", "true", true},
		"everyone's interpreter": {"the interpreter", "true", false},
	} {
		t.Run(name, func(t *testing.T) {
			e := playWithBug(t, 3, fmt.Sprintf("$e.name == %q && %s", c.engine, c.where)).Epochs[0]
			honest, caught := e.Honest.Passed+e.Honest.Upheld, e.Fake.Failed+e.Fake.Rejected
			right := honest == 10 && caught >= 3
			if c.spoilsWork {
				right = honest == 0 && caught == 2+3
			}
			if e.HonestHostsPunished > 0 || !right {
				t.Errorf("%d honest hosts were punished, %d honest claims accepted and %d fakes caught", e.HonestHostsPunished, honest, caught)
			}
		})
	}
}

// withRunners gives every host a runner, which is its own program and so has the compiler's bug.
// The silent hosts leave many samples to the keepers.
func withRunners(t *testing.T, keepersToo bool) string {
	runner := fmt.Sprintf(`["sh", "-c", 'exec /proc/$PPID/exe puzzle serve "$0"', %q]`, mixModule(t))
	text := fmt.Sprintf(`
seed = 1
epochs = 1
keepers = 3
swarms = 4
timing = { work = "3s", validation = "6s", escalation = "4s" }
puzzle = { kind = %q, cost = 1 }
hosts = { count = 24, weights = "equal", mean_score = 512, runner = %s }
group = [{ behaviour = "inflate", count = 8, factor = 1.001 }, { behaviour = "silent", count = 7 }]
`, mixModule(t), runner)
	if keepersToo {
		text += "keeper_runner = " + runner
	}
	return text
}

const inTheCompiler = `$e.name == "the compiler" && inject.SlowerThanRunner() && `

func TestABugOnRandomUnitsInEveryCompilerAndRunnerPassesNoClaim(t *testing.T) {
	e := playTextWithBug(t, withRunners(t, true), inTheCompiler+"(uint64($unit.Job[1])+$unit.Index)%8 == 0").Epochs[0]
	if caught := e.Fake.Failed + e.Fake.Rejected; e.HonestHostsPunished > 0 || caught != 8 {
		t.Errorf("%d honest hosts were punished, and %d of 8 baits caught", e.HonestHostsPunished, caught)
	}
}

func TestABugThatNoTrialShowsCostsNoHonestBond(t *testing.T) {
	blind := buildtest.Rewrite("trial-unit", "mathrand.N($score)", "$0 &^ 1")
	e := playTextWithBug(t, withRunners(t, false), inTheCompiler+"!inject.IsKeeper() && $unit.Index%32 == 17", blind).Epochs[0]
	if caught := e.Fake.Failed + e.Fake.Rejected; e.HonestHostsPunished > 0 || caught == 0 {
		t.Errorf("%d honest hosts were punished, and %d baits caught", e.HonestHostsPunished, caught)
	}
}
