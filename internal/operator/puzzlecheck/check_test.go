package puzzlecheck

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

const tenMinutes = 600_000

var usual = Options{Work: 10 * time.Minute, NetworkCores: 10_000}

func TestEachProblemIsNamed(t *testing.T) {
	for want, c := range map[string]struct {
		binary []byte
		runner []string
	}{
		"without WASI":               {binary: wasmtest.ImportsFiles()},
		"too large":                  {binary: wasmtest.TooLarge()},
		"more than 1000000000 steps": {binary: wasmtest.Loops()},
		"it trapped":                 {binary: wasmtest.Traps()},
		"unit 13 fails":              {binary: wasmtest.TrapsOn(13)},
		"could copy its work":        {binary: wasmtest.Grows()},
		"wrong output":               {wasmtest.Mix(), []string{"sh", "-c", "while read r; do printf '%032d\n' 1 2 3 4 5 6 7 8; done"}},
	} {
		options := usual
		options.Cost, options.Runner = 1, c.runner
		r, err := Check(t.Context(), c.binary, options)
		if err != nil || !strings.Contains(r.Problem, want) || r.Advice != nil || r.Sound != (c.runner != nil) {
			t.Errorf("want %q, got %+v, %v", want, r, err)
		}
	}
}

func TestTheCostIsTheHighestThatFitsAMillisecond(t *testing.T) {
	// A model gives the microseconds of a unit, or 0 for a trap.
	for name, c := range map[string]struct {
		model     func(cost float64) float64
		low, high uint32
	}{
		"linear":          {func(cost float64) float64 { return cost / 1000 }, 940_000, 1_000_000},
		"cubic":           {func(cost float64) float64 { return cost * cost * cost / 10 }, 21, 21},
		"always slow":     {func(cost float64) float64 { return 5000 * cost }, 1, 1},
		"ignored":         {func(float64) float64 { return 3 }, 1, 1},
		"from 8 up to 20": {func(cost float64) float64 { return map[bool]float64{true: cost}[cost >= 8 && cost <= 20] }, 20, 20},
	} {
		got, err := chooseCost(func(cost uint32) (Timing, error) {
			micros := c.model(float64(cost))
			if micros == 0 {
				return Timing{}, wasm.ErrTrap
			}
			return Timing{Cost: cost, Seconds: micros / 1e6, Steps: uint64(micros * 1000)}, nil
		})
		if err != nil || got.Cost < c.low || got.Cost > c.high {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestAdviceFollowsTheNetworksSize(t *testing.T) {
	unit := Timing{Cost: 7, Seconds: 0.001}
	small, large := Options{Work: time.Minute, NetworkCores: 100}, Options{Work: 10 * time.Minute, NetworkCores: 800_000}
	largeAndBrief := Options{Work: time.Minute, NetworkCores: 800_000}
	for _, c := range []struct {
		got  *Settings
		want Settings
	}{
		{Advise(unit, 0.025, nil, small), Settings{7, 128, 184_090, 125, 60_000, 8, 0, tenMinutes}},
		{Advise(unit, 0.025, nil, usual), Settings{7, 1 << 15, 184_090, 16_000, 600_000, 8, 0, tenMinutes}},
		{Advise(unit, 0.064, nil, usual), Settings{7, 1 << 15, 127_559, 16_000, 600_000, 8, 0, tenMinutes}},
		{Advise(unit, 0.025, &Speedup{Factor: 8}, usual), Settings{7, 1 << 16, 371_211, 16_000, 600_000, 8, 0, tenMinutes}},
		{Advise(unit, 0.025, nil, large), Settings{7, 400_000, 1_000_000, 16_000, 600_000, 40, 4, tenMinutes}},
		{Advise(unit, 0.025, nil, largeAndBrief), Settings{7, 40_000, 1_000_000, 16_000, 60_000, 40, 4, tenMinutes}},
		// One core reaches this with the runner.
		{Advise(unit, 0.025, &Speedup{Factor: 8}, large), Settings{7, 2_960_332, 1 << 20, 16_000, 600_000, 16, 1, tenMinutes}},
	} {
		if *c.got != c.want {
			t.Errorf("got %+v, want %+v", *c.got, c.want)
		}
	}
}

func TestAdviceForCostlyUnitsLetsOneCoreClaimAndValidatorsFinish(t *testing.T) {
	advise := func(seconds float64, work time.Duration, cores, hosts uint32) Settings {
		return *Advise(Timing{Cost: 7, Seconds: seconds}, 9*seconds, nil, Options{Work: work, NetworkCores: cores, Hosts: hosts})
	}
	for _, c := range [][2]Settings{
		{advise(0.4, 10*time.Minute, 200, 25), {7, 1000, 562, 976, 1500, 8, 0, tenMinutes}},
		{advise(0.4, time.Minute, 200, 25), {7, 100, 562, 97, 150, 8, 0, tenMinutes}},
		{advise(0.4, 10*time.Minute, 25, 25), {7, 1000, 562, 976, 1500, 8, 0, 18 * 60_000}},
		{advise(0.07, time.Minute, 32_000, 4000), {7, 571, 28_019, 557, 857, 63, 7, tenMinutes}},
		{advise(0.01, time.Minute, 160_000, 20_000), {7, 4000, 140_000, 3906, 6000, 45, 5, tenMinutes}},
	} {
		if c[0] != c[1] {
			t.Errorf("got %+v, want %+v", c[0], c[1])
		}
	}
}

func TestWarningsComeOnlyWhenDue(t *testing.T) {
	warnings := func(seconds float64, doubledSteps, otherSteps uint64) string {
		r := Report{Unit: Timing{Cost: 10, Seconds: seconds, Steps: 100}, SampleSeconds: seconds * wasm.ConfirmEffort}
		r.Growth, r.Advice = []Timing{r.Unit, {Cost: 20, Steps: doubledSteps}}, Advise(r.Unit, r.SampleSeconds, nil, usual)
		r.warn([]wasm.Result{{Steps: otherSteps}})
		return fmt.Sprint(r.Warnings)
	}
	crowded := Report{Advice: Advise(Timing{Seconds: 0.001}, 0.025, &Speedup{Factor: 8}, Options{Work: time.Minute, NetworkCores: 800_000})}
	crowded.warn(nil)
	for want, got := range map[string]string{
		"needs 5 cores": fmt.Sprint(crowded.Warnings),
		"[]":            warnings(0.001, 190, 110),
		"than 44 cores": warnings(0.1, 190, 110),
		"whole units":   warnings(10, 190, 110),
		"the power 3.0": warnings(0.001, 800, 110),
		"100 to 900":    warnings(0.001, 190, 900),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("got %s, want %q", got, want)
		}
	}
}

func TestHostsOfFewCoresAreToldToHaveTheirTrialsFirst(t *testing.T) {
	for cores, want := range map[uint32]bool{100: true, 200: false} {
		r, options := Report{SampleSeconds: 3.6}, Options{Work: time.Minute, NetworkCores: cores, Hosts: 25}
		r.Advice = Advise(Timing{Seconds: 0.4}, r.SampleSeconds, nil, options)
		r.warnOfTrials(options)
		if strings.Contains(fmt.Sprint(r.Warnings), "for 1h1m26s") != want {
			t.Errorf("with %d cores the warnings are %q", cores, r.Warnings)
		}
	}
}

func TestOutputsThatAreEasyToGuessAreRefused(t *testing.T) {
	results := make([]wasm.Result, 300)
	for i := range results {
		results[i].Output = puzzle.Output{0: byte(i), puzzle.ShortSize: byte(i >> 8)}
	}
	if err := checkOutputs(results, 1); err == nil || !strings.Contains(err.Error(), "only 256 ways") {
		t.Errorf("got %v", err)
	}
}
