package virtual_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// loadScenario keeps the disks that a scenario wipes, since that needs real processes.
func loadScenario(t *testing.T, name string) *scenario.Scenario {
	s, err := scenario.Load("../../../../scenarios/" + name)
	if err != nil {
		t.Fatal(err)
	}
	for i, f := range s.Faults {
		if f.Action == scenario.Wipe {
			s.Faults[i].Action = scenario.Kill
		}
	}
	return s
}

func TestClassesKeepEveryPromise(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	wantClassesToKeepEveryPromise(t, loadScenario(t, "classes.toml"))
}

func wantClassesToKeepEveryPromise(t *testing.T, s *scenario.Scenario) {
	const onTheBrokenModule = 4
	r := playOut(t, s)
	for _, v := range r.Violations {
		t.Errorf("%s: %s", v.Promise, v.Detail)
	}
	for _, e := range r.Epochs {
		if e.Honest.Passed == 0 || e.Honest.Passed+e.Honest.Upheld < e.Honest.Claims || e.HonestHostsWithoutClaim > onTheBrokenModule {
			t.Errorf("epoch %d: honest claims came to %+v, and %d hosts had none", e.Epoch, e.Honest, e.HonestHostsWithoutClaim)
		}
	}
}

func TestVeryUnevenHostsKeepEveryPromise(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	play(t, loadScenario(t, "uneven.toml"))
}
