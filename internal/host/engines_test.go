package host

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/vote"
)

// Units takes less than no time, and so beats a module in virtual time, unless it is slow.
func (p *playedRunner) Units(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) (time.Duration, error) {
	p.batches.Add(1)
	p.samples.Add(int64(len(units)))
	engine := *p.right.Load()
	if p.wrongSample != nil {
		engine = flipping(engine, p.wrongSample)
	}
	took := -time.Millisecond
	if p.slow.Load() {
		took = time.Second
	}
	return took, puzzle.Compute(ctx, engine, units, outputs)
}

func TestAHostVotesOnAModuleWithItsRunnerInBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, played := moduleRecord(t, unseenModule(), 3), new(playedRunner)
		r.startFrom(1, honest)
		h := r.start(0, honest, played.install)
		r.until(claimed)
		synctest.Wait()
		h.log.want(t, "votes come from the runner")
		played.batches.Store(0)
		played.samples.Store(0)
		r.wantPaid(r.settle(), 0, testScore)
		if samples := played.samples.Load(); samples != int64(h.counters.Samples.Load()) || samples < 4*played.batches.Load() {
			t.Errorf("the runner ran %d of %d samples, in %d batches", samples, h.counters.Samples.Load(), played.batches.Load())
		}
		h.log.wantCalm(t)
	})
}

func TestABugThatTheTrialMissesMisleadsAValidatorOnceAndCostsItNothing(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		const wrong = 32
		r := serve(t, ledgertest.New(t, ledgertest.Config{Weights: []uint64{testScore, 0}, Module: unseenModule()}))
		var buggy sync.Map
		played := &playedRunner{wrongSample: func(job puzzle.Job, i uint64) bool {
			_, found := buggy.Load(puzzle.Unit{Job: job, Index: i})
			return found
		}}
		dir := memdisk.New()
		withDir := func(c *Config) { c.Dir = dir }
		h := r.start(0, honest, played.install, withDir)
		bait := r.net.Hosts[1]
		for _, isMisled := range []bool{true, false} {
			r.until(claimed)
			r.write(func() { bait.Claim(16*testScore, 16*testScore) })
			e := r.until(sealed)
			r.write(func() {
				job := puzzle.NewJob(bait.Network, e.GetNumber(), e.GetChallenge(), bait.Public())
				buggy.Store(puzzle.Unit{Job: job, Index: puzzle.Pick(e.GetSeal().GetId(), bait.Public(), bait.Tree.Score())[wrong]}, true)
				opening := bait.OpeningCommand()
				opening.GetOpening().Outputs[wrong*puzzle.ShortSize+1] ^= 1
				r.net.Unsigned = true
				r.net.Log(opening)
				// Validators get the brief while the sample is in dispute.
				claim := bait.In(r.net.Open()).GetClaim().GetIndex()
				r.net.Log(r.net.Ruling(claim, 1, vote.UnbondedSpot().Union(vote.Only(wrong))))
				r.net.Log(r.net.Ruling(claim, 2, vote.UnbondedSpot()))
			})
			p := r.net.Hosts[0].In(r.settle()).GetPayout()
			if p.GetWrongVotes() > 0 != isMisled || p.GetReward() != p.GetEarned() || p.GetBurnt() > 0 || p.GetNextWeight() != testScore {
				t.Errorf("it should be paid in full, keep its bond and weight, and be misled only at first: %v", p)
			}
		}
		h.stop()
		h = r.start(0, honest, played.install, withDir)
		r.until(claimed)
		synctest.Wait()
		h.log.want(t, trust.ErrOutvoted.Error())
	})
}

func TestAValidatorThatIsMisledOnASecondCommitteeLearnsToo(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		const wrong = 32
		r := serve(t, ledgertest.New(t, ledgertest.Config{Weights: []uint64{testScore, 0}, Module: unseenModule()}))
		var buggy atomic.Value
		played := &playedRunner{wrongSample: func(job puzzle.Job, i uint64) bool { return buggy.Load() == puzzle.Unit{Job: job, Index: i} }}
		// It has no part in the bait's first committee.
		secondOnly := &tap{after: func(request, response proto.Message) error {
			if q, _ := request.(*pb.GetBriefsRequest); q.GetRound() == protocol.FirstRound {
				proto.Reset(response)
				response.(*pb.GetBriefsResponse).Done = q.GetClaims()
			}
			return nil
		}}
		h := r.start(0, honest, played.install, secondOnly.install)
		bait := r.net.Hosts[1]
		r.until(claimed)
		r.write(func() { bait.Claim(16*testScore, 16*testScore) })
		e := r.until(sealed)
		r.write(func() {
			job := puzzle.NewJob(bait.Network, e.GetNumber(), e.GetChallenge(), bait.Public())
			buggy.Store(puzzle.Unit{Job: job, Index: puzzle.Pick(e.GetSeal().GetId(), bait.Public(), bait.Tree.Score())[wrong]})
			opening := bait.OpeningCommand()
			opening.GetOpening().Outputs[wrong*puzzle.ShortSize+1] ^= 1
			r.net.Unsigned = true
			r.net.Log(opening)
			claim := bait.In(r.net.Open()).GetClaim().GetIndex()
			r.net.Call(claim)
			r.net.Log(r.net.Ruling(claim, 1, vote.UnbondedSpot().Union(vote.Only(wrong))))
			r.net.Log(r.net.Ruling(claim, 2, vote.UnbondedSpot()))
		})
		if p := r.net.Hosts[0].In(r.settle()).GetPayout(); p.GetWrongVotes() == 0 {
			t.Fatalf("it was not misled: %v", p)
		}
		r.until(sealed)
		synctest.Wait()
		h.log.want(t, trust.ErrOutvoted.Error())
	})
}

// wrongRunner gets every third unit wrong.
func wrongRunner() *playedRunner {
	wrong := func(_ puzzle.Job, unit uint64) bool { return unit%3 == 2 }
	return &playedRunner{wrongSample: wrong, spoil: func(_ context.Context, first uint64, outputs []byte) error {
		for i := range uint64(len(outputs) / puzzle.OutputSize) {
			if wrong(puzzle.Job{}, first+i) {
				outputs[i*puzzle.OutputSize+1] ^= 1
			}
		}
		return nil
	}}
}

func TestAnOutvotedRunnerDoesNoWork(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r := moduleRecord(t, unseenModule(), 3)
		r.startFrom(1, honest)
		r.until(sealed)
		h := r.start(0, honest, wrongRunner().install)
		r.settle()
		r.wantPaid(r.settle(), 0, testScore)
		h.log.want(t, "the runner is no longer used")
	})
}

func TestARepairedRunnerIsNotBlamedForSavedOutputs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, repaired := newRecord(t, equalWeights(3)...), memdisk.New(), new(playedRunner)
		h := r.start(0, honest, wrongRunner().install, onDisk(dir))
		r.until(claimed)
		h.stop()
		r.startFrom(1, honest)
		r.start(0, honest, repaired.install, onDisk(dir))
		r.settle()
		r.wantPaid(r.settle(), 0, testScore)
		if repaired.units.Load() < testScore {
			t.Error("the repaired runner is not used")
		}
	})
}

func TestARestartDoesNotForgiveARunnerThatIsTooSlowForVotes(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r, dir, played := moduleRecord(t, unseenModule(), 3), memdisk.New(), wrongRunner()
		e, own := r.until(working), r.net.Hosts[0]
		// It gets its trial right, which is short for a slow runner.
		first, wrong := puzzle.NewJob(own.Network, e.GetNumber(), e.GetChallenge(), own.Public()), played.wrongSample
		played.wrongSample = func(job puzzle.Job, unit uint64) bool { return job == first && wrong(job, unit) }
		played.slow.Store(true)
		r.startFrom(1, honest)
		h := r.start(0, honest, played.install, onDisk(dir))
		r.settle()
		h.stop()
		r.start(0, honest, played.install, onDisk(dir))
		r.wantPaid(r.settle(), 0, testScore)
	})
}
