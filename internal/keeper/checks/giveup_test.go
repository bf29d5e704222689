package checks

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

// faulty is the epoch's puzzle as one keeper's machine runs it. An error from its fault leaves a unit with no result.
type faulty struct {
	puzzle.Puzzle
	fault func(context.Context, puzzle.Job, *puzzle.Output) error
}

func (faulty) Effort() uint64 { return 1 }

func (f faulty) Compute(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) error {
	outputs[0] = f.Unit(units[0].Job, units[0].Index)
	return f.fault(ctx, units[0].Job, &outputs[0])
}

// spoil gives some keepers a fault on the units of one host.
func (w *world) spoil(host *ledgertest.Host, keepers []*keeper, fault func(context.Context, *puzzle.Output) error) {
	e := w.Open().Summary()
	work, err := puzzle.New(e.GetParams().GetPuzzle(), e.GetParams().GetCost())
	if err != nil {
		w.t.Fatal(err)
	}
	spoilt := puzzle.NewJob(host.Network, e.GetNumber(), e.GetChallenge(), host.Public())
	onJob := func(ctx context.Context, job puzzle.Job, output *puzzle.Output) error {
		if job != spoilt {
			return nil
		}
		return fault(ctx, output)
	}
	for _, k := range keepers {
		w.next(k)
		k.classes[0].epoch.checker = vote.CheckerOf(faulty{work, onJob}, host.Network, e)
	}
}

// wantEnding runs until the epoch settles, and wants each host's last outcome. It wants no bond burnt but a rejected claim's.
func (w *world) wantEnding(want ...pb.Outcome) {
	w.t.Helper()
	params := w.Open().Summary().GetParams()
	latest := time.Duration(params.GetValidationMs()+params.GetEscalationMs()/2)*time.Millisecond + 2*patience
	for w.Settled == nil {
		if w.now > latest {
			w.t.Fatalf("after %v the epoch has {%v}", w.now, w.counts())
		}
		w.step()
	}
	for i, h := range w.Hosts {
		record := h.In(w.Settled)
		got := record.GetClaim().GetVerdict().GetOutcome()
		if resolution := record.GetClaim().GetResolution(); resolution != nil {
			got = resolution.GetOutcome()
		}
		if got != want[i] || (record.GetPayout().GetBurnt() > 0) != (got == rejected) {
			w.t.Errorf("host %d is %v, want %v: {%v}", i, got, want[i], record.GetPayout())
		}
	}
}

const upheld, rejected, abandoned = pb.Outcome_OUTCOME_UPHELD, pb.Outcome_OUTCOME_REJECTED, pb.Outcome_OUTCOME_ABANDONED

func noResult(context.Context, *puzzle.Output) error { return errors.New("no result") }

func neverEnds(ctx context.Context, _ *puzzle.Output) error {
	<-ctx.Done()
	return ctx.Err()
}

func wrongOutput(_ context.Context, output *puzzle.Output) error {
	output[0] ^= 1
	return nil
}

func TestAClaimThatKeepersCannotDecideIsGivenUpAndHoldsUpNoOther(t *testing.T) {
	testmode.Full(t)
	// Of three hosts, the last does no work.
	const honest, fake = 0, 2
	for name, c := range map[string]struct {
		keepers, faulty, host int
		fault                 func(context.Context, *puzzle.Output) error
		want                  []pb.Outcome
	}{
		"no keeper has a result":         {3, 3, fake, noResult, []pb.Outcome{upheld, upheld, abandoned}},
		"a unit never ends":              {3, 3, fake, neverEnds, []pb.Outcome{upheld, upheld, abandoned}},
		"one of two has no result":       {2, 1, fake, noResult, []pb.Outcome{upheld, upheld, abandoned}},
		"one of three has none, on fake": {3, 1, fake, noResult, []pb.Outcome{upheld, upheld, rejected}},
		"one of three has none":          {3, 1, honest, noResult, []pb.Outcome{upheld, upheld, rejected}},
		"three of five have none":        {5, 3, honest, noResult, []pb.Outcome{upheld, upheld, rejected}},
		"only one keeper has a result":   {3, 2, honest, noResult, []pb.Outcome{abandoned, upheld, rejected}},
		"one of three is wrong":          {3, 1, honest, wrongOutput, []pb.Outcome{upheld, upheld, rejected}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, c.keepers, equalWeights(3), 1)
				w.spoil(w.Hosts[c.host], w.keepers[:c.faulty], c.fault)
				w.open(w.Hosts)
				w.wantEnding(c.want...)
			})
		})
	}
}

func TestTwoKeepersThatKeepDisagreeingGiveTheClaimUp(t *testing.T) {
	w := newWorld(t, 2, equalWeights(1), 0)
	w.spoil(w.Hosts[0], w.keepers[:1], wrongOutput)
	w.open(w.Hosts)
	w.vote(w.Hosts, protocol.FirstRound, 10*ms, 10*ms)
	w.wantEnding(abandoned)
	const keepers, samples = 2, 2
	if most := keepers * samples * int(w.now/rerunGap+2); w.samplesRun() > most {
		t.Errorf("they ran %d samples in %v", w.samplesRun(), w.now)
	}
}

func TestAnEpochEndsOnAModuleThatNoKeeperCanLoad(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Keepers: 3, Weights: equalWeights(1), Module: wasmtest.ImportsFiles()})
	n.Stalled = true
	n.Log(n.Hosts[0].ClaimCommand(bytes.Repeat([]byte{1}, score*puzzle.OutputSize)))
	w := worldAfterSeal(t, n)
	w.open(w.Hosts)
	w.wantEnding(abandoned)
}

func TestAKeeperThatWasTooSlowOnceGivesUpNoHonestClaim(t *testing.T) {
	w := newWorld(t, 1, equalWeights(1), 0)
	tries := 0
	w.spoil(w.Hosts[0], w.keepers, func(context.Context, *puzzle.Output) error {
		if tries++; tries == 1 {
			return puzzle.ErrSlow
		}
		return nil
	})
	w.open(w.Hosts)
	w.wantEnding(upheld)
}

func TestALateDisagreementWaitsForTheThirdKeeper(t *testing.T) {
	w := newWorld(t, 3, equalWeights(1), 0)
	wrong, right, slow := w.keepers[0], w.keepers[1], w.keepers[2]
	w.spoil(w.Hosts[0], []*keeper{wrong}, wrongOutput)
	right.hung, slow.hung = true, true
	w.open(w.Hosts)
	for !w.Open().Cover(0, wrong.config.Keeper).Overdue {
		w.step()
	}
	w.runTo(w.now + patience)
	right.hung = false
	w.runTo(w.now + patience/2)
	if w.Settled != nil || !w.Open().Cover(0, slow.config.Keeper).Contested {
		t.Fatal("the claim does not wait for the third keeper")
	}
	slow.hung = false
	w.wantEnding(upheld)
}
