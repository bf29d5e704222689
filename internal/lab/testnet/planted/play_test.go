package planted

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/support/testmode"
)

const network = `
seed = 1
epochs = 1
keepers = 3
swarms = 2
timing = { work = "3s", validation = "6s", escalation = "4s" }
puzzle = { cost = 1 }
hosts = { count = 80, weights = "equal", mean_score = 512 }
`

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// play runs the network with more groups and faults, on a mutated program.
func play(t *testing.T, more string, mutations ...buildtest.Mutation) *report.Report {
	return playScenario(t, network+more, mutations...)
}

func load(t *testing.T, scenarioText string) *scenario.Scenario {
	path := filepath.Join(t.TempDir(), "scenario.toml")
	check(t, os.WriteFile(path, []byte(scenarioText), 0o600))
	s, err := scenario.Load(path)
	check(t, err)
	return s
}

func playScenario(t *testing.T, scenarioText string, mutations ...buildtest.Mutation) *report.Report {
	s, dir := load(t, scenarioText), t.TempDir()
	binary, err := buildtest.Program(t.TempDir(), mutations...)
	check(t, err)
	r, err := run.Play(t.Context(), run.Config{Scenario: s, Binary: binary, Dir: filepath.Join(dir, "run"), Progress: io.Discard})
	check(t, err)
	logReport(t, r)
	return r
}

func logReport(t *testing.T, r *report.Report) {
	var text strings.Builder
	report.Print(&text, r)
	t.Log("\n", &text)
}

func TestEveryBehaviourMeetsItsFate(t *testing.T) {
	testmode.Full(t)
	r := play(t, `group = [
		{ behaviour = "rogue", count = 4 },
		{ behaviour = "drift", count = 2 },
		{ behaviour = "silent", count = 2 },
		{ behaviour = "offline", count = 1 },
		{ behaviour = "cannot_claim", count = 1 },
		{ behaviour = "cannot_open", count = 1 },
		{ behaviour = "leave", count = 2 },
		{ behaviour = "slow", count = 2, check_delay = "2ms" },
		{ behaviour = "lazy", count = 2 },
		{ behaviour = "collude", count = 4, on_honest = "invalid" },
		{ behaviour = "inflate", count = 3, factor = 1.5 },
		{ behaviour = "fake", count = 20 },
		{ behaviour = "fake", count = 2, vanish = true },
		{ behaviour = "fake", count = 10, funded = false },
	]`)
	if len(r.Violations) > 0 || len(r.Epochs) != 1 {
		t.Fatalf("%d epochs, violations %v", len(r.Epochs), r.Violations)
	}
	e := r.Epochs[0]
	for what, pair := range map[string][2]int{
		"honest claims accepted":  {e.Honest.Passed + e.Honest.Upheld, 80 - 3 - 3},
		"honest claims abandoned": {e.Honest.Abandoned, 1},
		"hosts that left":         {e.HostsLeft, 2},
		"fakes caught":            {e.Fake.Failed + e.Fake.Rejected, 3 + 20},
		"fakes abandoned":         {e.Fake.Abandoned, 2},
		"fakes refused":           {e.Fake.Refused, 10},
		"honest hosts punished":   {e.HonestHostsPunished, 0},
		"keepers read back":       {e.KeepersReadBack, 3},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s: got %d, want %d", what, pair[0], pair[1])
		}
	}
	for _, fate := range []string{"duplicate", "not_in_committee", "late", "bad_signature", "drifted"} {
		if e.Fates[fate] == 0 {
			t.Errorf("no vote was turned down as %s", fate)
		}
	}
	// A colluder is caught only if one of its windows holds a wrong sample. P8 works out which those are.
	// All four escape about once in 30,000 runs.
	caught, share := e.CheatsPunished-3-20, e.AttackerWeightShare
	if caught < 1 || caught > 4 || share.Before != 0.05 || (share.After == 0) != (caught == 4) {
		t.Errorf("%d colluders were caught, and their share is %+v", caught, share)
	}
}
