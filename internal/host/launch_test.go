package host

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

const slowStart = 20 * time.Second

// beforeStart lets a test delay or fail each start of a runner that has been installed.
func beforeStart(f func(ctx context.Context, cost uint32) error) func(*Config) {
	return func(c *Config) {
		start := c.startRunner
		c.startRunner = func(ctx context.Context, config runner.Config, right puzzle.Puzzle, cost uint32) (program, error) {
			if err := f(ctx, cost); err != nil {
				return nil, err
			}
			return start(ctx, config, right, cost)
		}
	}
}

var startsSlowly = beforeStart(func(ctx context.Context, _ uint32) error { return sleep(ctx, slowStart) })

// heldRecord returns a record whose first epoch waits for release.
func heldRecord(t *testing.T, config ledgertest.Config) *record {
	net := ledgertest.New(t, config)
	net.Genesis.HoldEpoch = 1
	net.Start(config.Name)
	return serve(t, net)
}

func (r *record) release() {
	r.write(func() { r.net.Order(&pb.Order{Id: "release", HoldEpoch: new(uint64)}) })
}

// wantAllByRunner plays an epoch, in which a runner must compute all the units of host 0.
func (r *record) wantAllByRunner(played *playedRunner) {
	r.tb.Helper()
	played.units.Store(0)
	r.until(sealed)
	units := played.units.Load()
	if score := r.net.Hosts[0].In(r.settle()).GetClaim().GetScore(); uint64(units) < score || score < tirelessScore*99/100 {
		r.tb.Errorf("the runner computed %d units of a score of %d", units, score)
	}
}

func TestARunnersStartTakesNoPaidTimeInAnyEpoch(t *testing.T) {
	testmode.Full(t)
	for name, tune := range map[string]func(*pb.Params){"on a grid": nil, "by surprise": withSurprise} {
		synctest.Test(t, func(t *testing.T) {
			r, played, job := heldRecord(t, ledgertest.Config{Weights: equalWeights(1), Tune: tune}), new(playedRunner), &busyJob{delay: time.Millisecond}
			h := r.start(0, tireless, played.install, startsSlowly, job.install)
			h.AwaitPrepared(t.Context())
			r.release()
			r.wantAllByRunner(played)
			r.wantAllByRunner(played)
			h.stop()
			if starts, closes, pauses := played.starts.Load(), played.closes.Load(), job.pauses.Load(); starts != 1 || closes != 1 || pauses != 2 {
				t.Errorf("%s, two epochs took %d starts, %d closes and %d pauses of the job", name, starts, closes, pauses)
			}
		})
	}
}

func TestAChallengeDuringARunnersStartAndTrialCostsNoWorkOrVote(t *testing.T) {
	testmode.Full(t)
	const trialTime = 2 * slowStart
	for _, ahead := range []time.Duration{0, slowStart / 2, slowStart + trialTime/2} {
		synctest.Test(t, func(t *testing.T) {
			r, played := heldRecord(t, ledgertest.Config{Weights: equalWeights(1), Module: wasmtest.Mix()}), new(playedRunner)
			firstSample := sync.OnceValue(time.Now)
			played.wrongSample = func(puzzle.Job, uint64) bool {
				time.Sleep(trialTime - time.Since(firstSample()))
				return false
			}
			r.start(0, tireless, played.install, startsSlowly)
			time.Sleep(ahead)
			challengeAt := time.Now()
			r.release()
			// A played host would make up for lost time later, so its first post is judged too.
			time.Sleep(slowStart - time.Second)
			var score uint64
			r.read(func() { score = r.net.View().Standing(r.net.Hosts[0].Public()).GetScore() })
			if score < tirelessScore*29/100 {
				t.Errorf("a host that started %v ahead has claimed %d after 30%% of the phase", ahead, score)
			}
			p := r.net.Hosts[0].In(r.settle()).GetPayout()
			if p.GetPace() < tirelessScore*998/1000 || p.GetSlotsDone() != p.GetSlotsOwed() {
				t.Errorf("a host that started %v ahead has {%v}", ahead, p)
			}
			if began := firstSample().Sub(challengeAt); ahead > slowStart && (began > 0 || began < -trialTime) {
				t.Errorf("the trial began %v after the challenge", began)
			}
		})
	}
}

func TestARunnerIsTestedOnNewSettingsBeforeTheirChallenge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, played := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)}), new(playedRunner)
		var testedAt atomic.Uint32
		r.start(0, tireless, played.install, startsSlowly, beforeStart(func(_ context.Context, cost uint32) error {
			if played.starts.Load() != played.closes.Load() {
				t.Error("it starts while the last one has the device")
			}
			testedAt.Store(cost)
			return nil
		})).AwaitPrepared(t.Context())
		params := ledgertest.Params()
		params.Cost++
		r.write(func() { r.net.Order(&pb.Order{Id: "cost", Params: params, AtOnce: true}) })
		time.Sleep(2 * slowStart)
		if testedAt.Load() != params.GetCost() {
			t.Errorf("it was last tested at cost %d", testedAt.Load())
		}
		r.release()
		r.wantAllByRunner(played)
	})
}

func TestARunnerIsTestedInTheHostsClassBeforeTheChallenge(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r, played := recordWithClasses(t), new(playedRunner)
		r.write(func() { r.net.Order(&pb.Order{Id: "hold", HoldEpoch: new(uint64(2))}) })
		r.startFrom(1, honest)
		r.settle()
		r.start(0, tireless, toldToWorkIn("gpu"), played.install, startsSlowly).AwaitPrepared(t.Context())
		r.release()
		r.wantAllByRunner(played)
		r.wantAcceptedIn("gpu", 0)
	})
}

func TestARunnerThatCannotStartBesideAJobStartsAsSoonAsThatIsPaused(t *testing.T) {
	testmode.Full(t)
	for _, failure := range []error{errors.New("out of memory"), runner.ErrWrong} {
		synctest.Test(t, func(t *testing.T) {
			r, played, job := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)}), new(playedRunner), new(busyJob)
			var besideJob atomic.Int32
			h := r.start(0, tireless, played.install, job.install, beforeStart(func(context.Context, uint32) error {
				if job.pauses.Load() > 0 {
					return nil
				}
				besideJob.Add(1)
				return failure
			}))
			time.Sleep(5 * time.Minute)
			r.release()
			r.wantAllByRunner(played)
			if tries := besideJob.Load(); tries != 1 {
				t.Errorf("it was tried %d times beside the job", tries)
			}
			h.log.wantCalm(t)
		})
	}
}

func TestARestingHostLeavesItsRunnerOffWhileTheEpochWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, played := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)}), new(playedRunner)
		r.write(func() {
			r.net.Order(&pb.Order{Id: "rent", Leases: []*pb.Lease{{Host: r.net.Hosts[0].Public(), Epochs: 1}}})
		})
		r.start(0, honest, played.install, func(c *Config) { c.RestWhenLeased = true }).AwaitPrepared(t.Context())
		if played.starts.Load() > 0 {
			t.Error("it started on the customer's machine")
		}
	})
}

func TestAPoolsHostsShareOneStartAndTrialButNoUnits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hosts = 3
		r, played := heldRecord(t, ledgertest.Config{Weights: equalWeights(hosts), Module: wasmtest.Mix()}), new(playedRunner)
		pool, plan := NewPool(2), Plan{Target: testScore, Counters: new(Counters)}
		var all []*running
		for i := range hosts {
			all = append(all, r.start(i, plan, played.install, startsSlowly, func(c *Config) { c.Pool = pool }))
			all[i].AwaitPrepared(t.Context())
		}
		if tried := played.samples.Swap(0); tried != trust.TrialUnits {
			t.Errorf("%d units were tried before the challenge", tried)
		}
		r.release()
		e := r.settle()
		for i, h := range all {
			r.wantPaid(e, i, testScore)
			if played.closes.Load() > 0 {
				t.Errorf("it was closed while host %d ran", i)
			}
			h.stop()
		}
		got := [...]int64{played.starts.Load(), played.closes.Load(), played.units.Load(), played.samples.Load()}
		if want := [...]int64{1, 1, hosts * testScore, int64(plan.Counters.Samples.Load())}; got != want {
			t.Errorf("its starts, closes, units and samples are %v, want %v", got, want)
		}
	})
}

func TestARunnerThatLostItsTrialOnABusyMachineGetsAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, played := heldRecord(t, ledgertest.Config{Weights: equalWeights(1), Module: wasmtest.Mix()}), new(playedRunner)
		played.slow.Store(true)
		h := r.start(0, honest, played.install)
		h.AwaitPrepared(t.Context())
		h.log.want(t, trust.ErrSlower.Error())
		played.slow.Store(false)
		r.release()
		r.settle()
		h.log.want(t, "votes come from the runner")
	})
}

func TestWorkThatBeginsAgainWaitsForNoOldRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perUnit, phase = 10 * time.Millisecond, time.Minute
		r := tunedRecord(t, func(p *pb.Params) { p.WorkMs = phase.Milliseconds() }, testScore)
		asked := make(chan int, 1<<10)
		played := &playedRunner{spoil: func(ctx context.Context, _ uint64, outputs []byte) error {
			units := len(outputs) / puzzle.OutputSize
			asked <- units
			return sleep(ctx, time.Duration(units)*perUnit)
		}}
		r.start(0, Plan{Target: puzzle.MaxScore}, played.install, oneCore)
		for units := 0; time.Duration(units)*perUnit < 2*time.Second; {
			units = <-asked
		}
		r.write(func() {
			params := proto.CloneOf(r.net.View().Summary().GetParams())
			params.Fee++
			r.net.Order(&pb.Order{Id: "fee", Params: params, AtOnce: true})
		})
		orderedAt := time.Now()
		if units := <-asked; units != 1 || time.Since(orderedAt) > time.Second/2 {
			t.Errorf("the next request, of %d units, came after %v", units, time.Since(orderedAt))
		}
	})
}
