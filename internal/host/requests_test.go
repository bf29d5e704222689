package host

import (
	"context"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/puzzle"
)

const fastUnit = 20 * time.Microsecond

// deviceWork is work for one phase with copies of a runner of 50,000 units a second.
func deviceWork(t *testing.T, copies int, least, most, phase time.Duration) *work {
	program := &copiedProgram{perUnit: fastUnit * time.Duration(copies), least: least, most: most}
	return &work{puzzle: millisecondUnits{}, session: newSession(t.Context(), program, copies), phase: phase, endsAt: time.Now().Add(phase)}
}

// workFor returns the units that a host has after some more time.
func workFor(t *testing.T, w *work, units uint64, length time.Duration) uint64 {
	t.Helper()
	ctx := w.session.ctx
	for end := time.Now().Add(length); time.Now().Before(end); {
		units += uint64(len(w.step(ctx, units, puzzle.MaxScore, min(time.Until(end), time.Second)))) / puzzle.OutputSize
		if ctx.Err() != nil {
			t.Fatal(context.Cause(ctx))
		}
	}
	return units
}

func TestAFastRunnerGetsGoingAndItsScoreIsForecast(t *testing.T) {
	testmode.Full(t)
	const ms = time.Millisecond
	for _, test := range []struct {
		copies      int
		least, most time.Duration
		// These are the least parts of one and of ten minutes that go to work.
		ofOne, ofTen float64
	}{
		{1, 0, 0, 0.99, 0.99},
		{1, 100 * ms, 100 * ms, 0.9, 0.98},
		{1, 400 * ms, 400 * ms, 0.82, 0.94},
		{1, 1500 * ms, 1500 * ms, 0.7, 0.83},
		{1, 2500 * ms, 2500 * ms, 0.5, 0.72},
		{1, 3000 * ms, 3000 * ms, 0.4, 0.66},
		{4, 2000 * ms, 2000 * ms, 0.55, 0.77},
		{1, 200 * ms, 2400 * ms, 0.55, 0.8},
		{1, 0, 3000 * ms, 0.5, 0.78},
		{8, 200 * ms, 2400 * ms, 0.5, 0.8},
	} {
		for phase, want := range map[time.Duration]float64{time.Minute: test.ofOne, 10 * time.Minute: test.ofTen} {
			t.Run(fmt.Sprint(test, phase), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					score := float64(workFor(t, deviceWork(t, test.copies, test.least, test.most, phase), 0, phase))
					forecast := forecastOf(deviceWork(t, test.copies, test.least, test.most, 0), phase)
					share := score * float64(fastUnit) / float64(phase)
					t.Logf("work took %.2f of the phase, and the forecast is %.2f of the score", share, forecast/score)
					within := 0.1
					if test.least < test.most && phase == time.Minute {
						within = 0.25 // the score itself varies so much, over its few requests
					}
					if share < want || math.Abs(forecast/score-1) > within {
						t.Fail()
					}
				})
			})
		}
	}
}

func TestKnownIssueAVeryUnevenRunnersForecastIsRough(t *testing.T) {
	const copies, least, most = 8, 200 * time.Millisecond, 2400 * time.Millisecond
	var ratio float64
	synctest.Test(t, func(t *testing.T) {
		score := float64(workFor(t, deviceWork(t, copies, least, most, time.Minute), 0, time.Minute))
		trial := deviceWork(t, copies, least, most, 0)
		trial.endsAt = time.Time{}
		ratio = trial.measureRunner(4*time.Second, time.Minute) * time.Minute.Seconds() / score
	})
	knownbug.Want(t, math.Abs(ratio-1) <= 0.1, "the forecast is %.2f of the score", ratio)
}

// A minute has so few requests that luck with their latency moves its score by more than a tenth. The forecast is of the mean.
func TestAVeryUnevenRunnersMeanScoreIsForecast(t *testing.T) {
	testmode.Full(t)
	const epochs, ms = 16, time.Millisecond
	for _, test := range []struct {
		copies      int
		least, most time.Duration
	}{{8, 200 * ms, 2400 * ms}, {4, 1500 * ms, 3000 * ms}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var mean float64
				for seed := range uint64(epochs) {
					mean += float64(workFor(t, seeded(deviceWork(t, test.copies, test.least, test.most, time.Minute), seed), 0, time.Minute)) / epochs
				}
				for seed := range uint64(6) {
					if ratio := forecastOf(seeded(deviceWork(t, test.copies, test.least, test.most, 0), seed), time.Minute) / mean; math.Abs(ratio-1) > 0.1 {
						t.Errorf("forecast %d is %.2f of the mean score", seed, ratio)
					}
				}
			})
		})
	}
}

func seeded(w *work, seed uint64) *work {
	w.session.program.(*copiedProgram).seed = seed
	return w
}

func forecastOf(trial *work, phase time.Duration) float64 {
	trial.endsAt = time.Time{}
	return trial.measureRunner(4*time.Second, phase) * phase.Seconds()
}

// With some of these seeds the first answer is quick and the second slow, like those of a slow runner with no latency.
func TestAForecastTakesNoLatencyForWork(t *testing.T) {
	testmode.Full(t)
	for seed := uint64(1000); seed < 1030; seed++ {
		synctest.Test(t, func(t *testing.T) {
			forecast := forecastOf(seeded(deviceWork(t, 1, 0, runnerLatency, 0), seed), time.Minute)
			if share := forecast * float64(fastUnit) / float64(time.Minute); share < 0.55 || share > 0.85 {
				t.Errorf("with seed %d, work is forecast to take %.4f of the phase", seed, share)
			}
		})
	}
}

func TestARunnerWithLatencyWorksOnWhileTheSealIsOverdue(t *testing.T) {
	for latency, want := range map[time.Duration]float64{30 * time.Millisecond: 0.9, 300 * time.Millisecond: 0.8, 3 * time.Second: 0.55} {
		synctest.Test(t, func(t *testing.T) {
			w := deviceWork(t, 1, latency, latency, time.Minute)
			atSeal := workFor(t, w, 0, time.Minute)
			if share := float64(workFor(t, w, atSeal, time.Minute)-atSeal) * float64(fastUnit) / float64(time.Minute); share < want {
				t.Errorf("with %v of latency, work took %.2f of an outage", latency, share)
			}
		})
	}
}

// oneCopy answers one request at a time, each after the longest latency.
type oneCopy struct {
	program
	inUse chan struct{}
}

func (p oneCopy) answer(ctx context.Context, requests int) error {
	p.inUse <- struct{}{}
	defer func() { <-p.inUse }()
	return sleep(ctx, time.Duration(requests)*runnerLatency)
}

func (p oneCopy) WorkAloud(ctx context.Context, _ puzzle.Job, _ uint64, outputs []byte, _ func()) error {
	for i := range outputs {
		outputs[i] = 1
	}
	return p.answer(ctx, 1)
}

func (p oneCopy) Units(ctx context.Context, units []puzzle.Unit, _ []puzzle.Output) (time.Duration, error) {
	return 0, p.answer(ctx, len(units))
}

func TestARequestIsNotTimedWhileATrialHasTheCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSession(t.Context(), oneCopy{inUse: make(chan struct{}, 1)}, 1)
		go func() { _, _ = s.units(t.Context(), make([]puzzle.Unit, 4), make([]puzzle.Output, 4)) }()
		synctest.Wait()
		if workFor(t, &work{puzzle: millisecondUnits{}, session: s}, 0, 16*time.Second) == 0 {
			t.Error("no work was done")
		}
	})
}

func TestOneSlowAnswerMakesNoLongRequestJustPastTheSeal(t *testing.T) {
	var known timings
	known.add(timing{units: 1, took: runnerLatency}, 1)
	for units := uint64(16); units <= 1<<16; units *= 16 {
		known.add(timing{units: units, took: time.Duration(units) * fastUnit}, 1)
	}
	if length := time.Duration(requestSize(&known, 1, time.Minute, -2*time.Second)) * fastUnit; length > time.Second {
		t.Errorf("2 s past the seal, a request takes %v", length)
	}
}
