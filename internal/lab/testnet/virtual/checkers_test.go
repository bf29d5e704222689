package virtual_test

import (
	"fmt"
	"testing"
	"time"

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
	for seed := *firstSeed; seed < *firstSeed+max(*schedules/4, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, scenario.WithCheckers(scenario.GenerateBadDay(seed)))
		})
	}
}

// With these units and windows, checks.CoresNeeded asks for two checkers beside a keeper's own cores.
const shortOfCores = `keepers = 3
swarms = 1
timing = {work = "40s", validation = "4s", escalation = "2s"}
puzzle = {kind = "../../../../puzzle/wasm/wasmtest/modules/mix.wasm", cost = 1}
hosts = {count = 60, mean_score = 256}
group = [{behaviour = "silent", weight_share = 0.5}]
`

func TestWithHalfSilentCheckersSettleWithinThePeriodWhatKeepersAloneDoNot(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const halfFreeze = `fault = [{epoch = 1, at = "seal+1500ms", action = "pause", target = "checkers:50%", for = "20s"}]`
	for name, c := range map[string]struct {
		text   string
		inTime bool
	}{
		"alone":               {"", false},
		"as two of four stop": {"checkers = 4\n" + halfFreeze, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse([]byte(shortOfCores+c.text), "")
			if err != nil {
				t.Fatal(err)
			}
			s.UnitTime = 20 * time.Millisecond
			last, period := play(t, s).Epochs[0].HonestFinalS.Max, s.Timing.Validation.Seconds()+s.Timing.Escalation.Seconds()
			t.Logf("the last claim was final after %.1f of %v s", last, period)
			if last < period != c.inTime {
				t.Fail()
			}
		})
	}
}
