package host

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

func TestARunnerWithUnevenLatencyGetsLargeRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const target = 4096
		r := tunedRecord(t, func(*pb.Params) {}, equalWeights(3)...)
		r.startFrom(1, honest)
		var requests atomic.Int64
		played := &playedRunner{spoil: func(ctx context.Context, _ uint64, _ []byte) error {
			if requests.Add(1) == 1 {
				return nil
			}
			return sleep(ctx, 300*time.Millisecond)
		}}
		r.start(0, Plan{Target: target}, played.install, oneCore)
		if score := r.settledScore(); score != target {
			t.Errorf("a runner that takes 300 ms for every request but the first scores %d of %d", score, target)
		}
	})
}

// timedProgram takes a time for each unit, and a latency for each request.
type timedProgram struct {
	program
	perUnit  time.Duration
	latency  latencyFunc
	random   *rand.Rand
	requests int
}

type latencyFunc func(random *rand.Rand, request, units int) time.Duration

func (*timedProgram) Close() {}

func (p *timedProgram) WorkAloud(ctx context.Context, _ puzzle.Job, _ uint64, outputs []byte, _ func()) error {
	units := len(outputs) / puzzle.OutputSize
	for at := 0; at < len(outputs); at += puzzle.OutputSize {
		outputs[at] = 1
	}
	p.requests++
	return sleep(ctx, p.latency(p.random, p.requests, units)+time.Duration(units)*p.perUnit)
}

func TestARunnerSpendsItsTimeOnWorkWhateverItsLatencyDoes(t *testing.T) {
	testmode.Full(t)
	const perUnit, length, ms = time.Millisecond, 10 * time.Minute, time.Millisecond
	between := func(least, most time.Duration) latencyFunc {
		return func(random *rand.Rand, _, _ int) time.Duration {
			return least + time.Duration(random.Int64N(int64(most-least+1)))
		}
	}
	either := func(rare func(request, units int) bool, then, otherwise time.Duration) latencyFunc {
		return func(_ *rand.Rand, request, units int) time.Duration {
			if rare(request, units) {
				return then
			}
			return otherwise
		}
	}
	sixth := func(request, _ int) bool { return request == 6 }
	tenths := func(request, _ int) bool { return request%10 == 0 }
	small := func(_, units int) bool { return units <= 8 }
	// By request 300, its units take six times as long.
	slowing := func(_ *rand.Rand, request, units int) time.Duration {
		return 300*ms + time.Duration(units*min(request, 300)/60)*perUnit
	}
	for name, test := range map[string]struct {
		latency latencyFunc
		// share is the least part of the time that goes to work.
		share float64
	}{
		"none":                        {between(0, 0), 0.99},
		"300 ms":                      {between(300*ms, 300*ms), 0.9},
		"1 s":                         {between(1000*ms, 1000*ms), 0.85},
		"1.5 s":                       {between(1500*ms, 1500*ms), 0.8},
		"2 s":                         {between(2000*ms, 2000*ms), 0.75},
		"2.5 s":                       {between(2500*ms, 2500*ms), 0.68},
		"1.8 to 2.2 s":                {between(1800*ms, 2200*ms), 0.75},
		"10 to 300 ms":                {between(10*ms, 300*ms), 0.95},
		"0 to 1.5 s":                  {between(0, 1500*ms), 0.85},
		"0.2 to 2.4 s":                {between(200*ms, 2400*ms), 0.8},
		"500 ms, but once 2.2 s":      {either(func(request, _ int) bool { return request == 40 }, 2200*ms, 500*ms), 0.9},
		"300 ms, and slowing down":    {slowing, 0.6},
		"110 ms, but once none":       {either(sixth, 0, 110*ms), 0.95},
		"1.5 s, but once none":        {either(sixth, 0, 1500*ms), 0.8},
		"300 ms, but none when small": {either(small, 0, 300*ms), 0.9},
		"once 2.5 s":                  {either(sixth, 2500*ms, 0), 0.9},
		"often 2.4 s":                 {either(tenths, 2400*ms, 10*ms), 0.9},
	} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := newSession(t.Context(), &timedProgram{perUnit: perUnit, latency: test.latency, random: rand.New(rand.NewPCG(seed, 1))}, 1)
					wantShareOfWork(t, s, length, perUnit, test.share)
				})
			})
		}
	}
}

// copiedProgram stands for many copies of a runner. With a device, they take turns at it.
type copiedProgram struct {
	program
	perUnit, least, most time.Duration
	device               chan struct{}
	seed                 uint64
}

func (*copiedProgram) Close() {}

func (p *copiedProgram) WorkAloud(ctx context.Context, _ puzzle.Job, first uint64, outputs []byte, _ func()) error {
	for at := 0; at < len(outputs); at += puzzle.OutputSize {
		outputs[at] = 1
	}
	// The latency goes by the first unit, and not by which copy runs first.
	if err := sleep(ctx, p.least+time.Duration(rand.New(rand.NewPCG(first, 1+p.seed)).Int64N(int64(p.most-p.least+1)))); err != nil {
		return err
	}
	if p.device != nil {
		p.device <- struct{}{}
		defer func() { <-p.device }()
	}
	return sleep(ctx, time.Duration(len(outputs)/puzzle.OutputSize)*p.perUnit)
}

func TestManyCopiesOfARunnerWorkAndAreNotLate(t *testing.T) {
	testmode.Full(t)
	const perUnit, length, ms = time.Millisecond, 5 * time.Minute, time.Millisecond
	for _, test := range []struct {
		copies      int
		least, most time.Duration
		shared      bool
		// share is the least part of each device's time that goes to work.
		share float64
	}{
		{8, 100 * ms, 100 * ms, true, 0.95},
		{16, 30 * ms, 30 * ms, true, 0.95},
		{8, 300 * ms, 300 * ms, true, 0.95},
		{8, 500 * ms, 500 * ms, true, 0.95},
		{16, 1000 * ms, 1000 * ms, true, 0.95},
		{8, 2000 * ms, 2000 * ms, false, 0.68},
		{8, 10 * ms, 300 * ms, true, 0.95},
		{8, 200 * ms, 2400 * ms, false, 0.68},
		{4, 200 * ms, 2400 * ms, false, 0.68},
		{32, 200 * ms, 2400 * ms, false, 0.68},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				program, devices := &copiedProgram{perUnit: perUnit, least: test.least, most: test.most}, test.copies
				if test.shared {
					program.device, devices = make(chan struct{}, 1), 1
				}
				wantShareOfWork(t, newSession(t.Context(), program, test.copies), length, perUnit/time.Duration(devices), test.share)
			})
		})
	}
}

// wantShareOfWork works with a session for some time, which must then still last.
func wantShareOfWork(t *testing.T, s *session, length, perUnit time.Duration, least float64) {
	t.Helper()
	p, err := puzzle.New("sha256-chain", 1)
	if err != nil {
		t.Fatal(err)
	}
	w, start := &work{pool: NewPool(s.copies), puzzle: p, session: s, phase: length, endsAt: time.Now().Add(length)}, time.Now()
	var units int
	for time.Since(start) < length && s.ctx.Err() == nil {
		units += len(w.step(s.ctx, uint64(units), puzzle.MaxScore, time.Second)) / puzzle.OutputSize
	}
	share := float64(units) * float64(perUnit) / float64(time.Since(start))
	t.Logf("share %.2f", share)
	if share < least || s.ctx.Err() != nil {
		t.Errorf("work took %.2f of %v, and the session's error is %v", share, time.Since(start), context.Cause(s.ctx))
	}
}

// writingProgram writes as it goes, ten units of a millisecond at a time, until it hangs.
type writingProgram struct {
	program
	hangsAt time.Time
}

func (p writingProgram) WorkAloud(ctx context.Context, _ puzzle.Job, _ uint64, outputs []byte, heard func()) error {
	for part := range slices.Chunk(outputs, 10*puzzle.OutputSize) {
		if time.Now().After(p.hangsAt) {
			<-ctx.Done()
		}
		if err := sleep(ctx, time.Duration(len(part)/puzzle.OutputSize)*time.Millisecond); err != nil {
			return err
		}
		copy(part, bytes.Repeat([]byte{1}, len(part)))
		heard()
	}
	return nil
}

func TestARunnerThatWritesAsItGoesIsFoundHungSoonAfterItsLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hangsAt := time.Now().Add(time.Minute)
		s := newSession(t.Context(), writingProgram{hangsAt: hangsAt}, 1)
		w := &work{pool: NewPool(1), puzzle: millisecondUnits{}, session: s, phase: 10 * time.Minute}
		for units := 0; s.ctx.Err() == nil; {
			units += len(w.step(s.ctx, uint64(units), puzzle.MaxScore, time.Second)) / puzzle.OutputSize
		}
		if waited := time.Since(hangsAt); waited < runnerLatency || waited > runnerLatency+100*time.Millisecond {
			t.Errorf("it was given up %v after it hung: %v", waited, context.Cause(s.ctx))
		}
	})
}
