package virtual_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/soak"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
)

var (
	unitTime      = flag.Duration("unit", 400*time.Millisecond, "what a unit of the costly module takes one core")
	costlyWork    = flag.Duration("work", time.Minute, "the costly market's work phase")
	costlyCores   = flag.Int("cores", 200, "how many cores its hosts have in all")
	costlyWeights = flag.String("weights", "zipf:1.3", "how they share those. By default the largest has 66 times the score of the smallest.")
	costlyAndMore = flag.String("with", "keepers = 3", "more of its scenario. Each keeper adds to the test's time, even while it is idle.")
)

// costlyMarket has places for the work phase, the minimum score, the weights, the mean score and more keys.
const costlyMarket = `steady_work = true
swarms = 1
network = {keeper_delay = "40ms", host_delay = "100ms"}
timing = {work = "%v", validation = "10m", escalation = "10m"}
puzzle = {kind = "mix.wasm", cost = 1}
params.min_score = %d
hosts = {count = 25, weights = %q, mean_score = %d}
%s`

const mostLostToCostlyUnits = 0.01

// playCostlyMarket begins the first epoch some seconds after the machines start, so no engine has passed its trial.
func playCostlyMarket(t *testing.T, cores int) (*scenario.Scenario, *report.Report) {
	const hosts = 25
	coreScore := int(*costlyWork / *unitTime)
	meanScore := cores * coreScore / hosts
	text := fmt.Appendf(nil, costlyMarket, *costlyWork, coreScore*2/3, *costlyWeights, meanScore, *costlyAndMore)
	s, err := scenario.Parse(text, "../../../../puzzle/wasm/wasmtest/modules")
	if err != nil {
		t.Fatal(err)
	}
	s.UnitTime = *unitTime
	r := playOut(t, s)
	report.Print(t.Output(), r)
	// The report leaves out the challenge's way to a host and the last raise's way back, which take 1.1% of a minute under any puzzle.
	due := float64(s.Epochs*hosts) * float64(s.Rules.RewardPerUnit*uint64(meanScore)-*s.Rules.Fee)
	t.Logf("with the time that messages take, %.3f%% is lost", 100-100*float64(r.HonestPay)/due)
	return s, r
}

func TestKnownIssueHostsOfFewCoresLosePayUntilTheirTrialEnds(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	_, r := playCostlyMarket(t, 100)
	knownbug.Want(t, r.HonestPayLost < mostLostToCostlyUnits, "hosts lost %.1f%% of their pay", 100*r.HonestPayLost)
}

func TestUnevenHostsLoseUnderAHundredthOfTheirPayToACostlyModule(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s, r := playCostlyMarket(t, *costlyCores)
	if r.HonestPayLost >= mostLostToCostlyUnits {
		t.Errorf("hosts lost %.3f%% of their pay", 100*r.HonestPayLost)
	}
	s.SteadyWork = false // so that its limits on pay, which are those of cheap units, give way to the one above
	if failure := soak.Judge(s, r, nil); failure != "" {
		t.Error(failure)
	}
}
