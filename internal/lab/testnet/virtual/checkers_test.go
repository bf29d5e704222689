package virtual_test

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestCheckersThatDieFreezeAndGoWrongChangeNoOutcome(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, e := range play(t, loadScenario(t, "checkers.toml")).Epochs {
		if e.Fake.Claims == 0 || e.Fake.Failed+e.Fake.Rejected != e.Fake.Claims {
			t.Errorf("epoch %d: fake claims came to %+v", e.Epoch, e.Fake)
		}
	}
}

func TestClassesKeepEveryPromiseWithCheckers(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := loadScenario(t, "classes.toml")
	s.Checkers = 1
	wantClassesToKeepEveryPromise(t, s)
}

func TestBadDaysWithCheckers(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*schedules/2, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, scenario.WithCheckers(scenario.GenerateBadDay(seed)))
		})
	}
}
