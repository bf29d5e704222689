package checks

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

// onAModule returns a world whose first host has opened some samples wrongly, and in which every vote is made from the openings.
func onAModule(t *testing.T, hosts int, wrong vote.Samples) (_ *world, falseClaim uint32) {
	ledgertest.Since(t, protocol.Version7)
	n := ledgertest.New(t, ledgertest.Config{Keepers: 5, Weights: equalWeights(hosts), Module: wasmtest.Mix()})
	n.Unsigned = true
	for _, h := range n.Hosts {
		h.Claim(score, score)
	}
	w := worldAfterSeal(t, n)
	w.open(w.Hosts[:hosts-1]) // the last keeps the epoch open
	for sample := range wrong.Each() {
		w.batch[0].GetOpening().Outputs[sample*puzzle.ShortSize]++
	}
	w.Log(w.batch...)
	w.batch = nil
	w.Vote(w.Hosts, protocol.FirstRound, w.Colluding)
	return w, w.Open().Standing(w.Hosts[0].Public()).GetClaimIndex()
}

// buggyChecker has a fastest engine that gives whatever a claim has opened, until two engines outvote it.
type buggyChecker struct {
	checker
	w        *world
	outvoted bool
}

func (c *buggyChecker) HasSeenBug() bool { return c.outvoted }

func (c *buggyChecker) Run(ctx context.Context, checks []vote.Check) error {
	err := c.checker.Run(ctx, checks)
	for _, check := range checks {
		_, opened := c.w.Open().Opened(c.w.Open().Standing(check.Host[:]).GetClaimIndex())
		for sample := range vote.Differ(check.Into, opened, check.Samples).Each() {
			c.outvoted = c.outvoted || check.Doubted.Union(vote.Spot()).Has(sample)
			if !c.outvoted {
				check.Into.Set(sample, opened.At(sample))
			}
		}
	}
	return err
}

func TestAFakeThatVotesCoverIsRuledFalseInABondedSample(t *testing.T) {
	w, claim := onAModule(t, 4, vote.All())
	w.wantFinalBy(time.Second)
	if finding := w.Open().Finding(claim); finding == nil || finding.GetSample() != 0 {
		t.Errorf("the finding is {%v}", finding)
	}
}

func TestKeepersRunNoBondedSampleThatVotesCover(t *testing.T) {
	w, _ := onAModule(t, 4, vote.Samples{})
	w.wantFinalBy(time.Second)
	if slices.ContainsFunc(w.ran, func(r run) bool { return !r.samples.Without(vote.UnbondedSpot()).Empty() }) {
		t.Errorf("they ran %+v", w.ran)
	}
}

func TestASecretSampleFindsABugThatAllEnginesShareAndEveryKeeperLearnsOfIt(t *testing.T) {
	w, claim := onAModule(t, 4, vote.Spot().Complement())
	var engines []*buggyChecker
	for _, k := range w.keepers {
		k.begin(w.Open(), 0)
		e := k.classes[0].epoch
		engines = append(engines, &buggyChecker{checker: e.checker, w: w})
		e.checker = engines[len(engines)-1]
	}
	w.runTo(100 * ms)
	if w.Open().Finding(claim) == nil || slices.ContainsFunc(engines, func(c *buggyChecker) bool { return !c.outvoted }) {
		t.Errorf("the finding is {%v}, and the engines are %+v", w.Open().Finding(claim), engines)
	}
}

func TestSecretSamplesAreInProportionToTheScore(t *testing.T) {
	const draws, scoreASample = 4000, 1600
	secrets, random := Secrets{scoreASample: scoreASample, among: vote.Spot().Complement()}, rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		score   uint64
		bugSeen bool
		mean    float64
	}{{100, false, 1.0 / 16}, {4000, false, 2.5}, {puzzle.MaxScore, false, mostSecrets}, {100, true, secretsAfterABug}} {
		var sum float64
		for range draws {
			sum += float64(secrets.Draw(c.score, c.bugSeen, random).Without(vote.Spot()).Len())
		}
		if mean := sum / draws; math.Abs(mean-c.mean) > 0.03 {
			t.Errorf("%+v has %.3f on average", c, mean)
		}
	}
}

func TestStandInsLeaveAKeeperTheTimeForItsSecretSamples(t *testing.T) {
	const unit, oneSecretInTwoEngines = 400 * ms, 9
	w, _ := onAModule(t, 12, vote.Samples{})
	w.sampleTime, w.keepers[0].hung = unit, true
	w.wantFinalBy(longestQuiet + 3*longestWait)
	stoodIn := false
	for _, r := range w.ran {
		if r.samples.Within(vote.Stripe(r.claim, 0, len(w.keepers))).Empty() {
			continue
		}
		stoodIn = true
		if r.at < unit+oneSecretInTwoEngines*unit {
			t.Errorf("keeper %d stood in after %v", r.keeper, r.at)
		}
	}
	if !stoodIn {
		t.Error("no keeper stood in")
	}
}

func TestSecretSamplesAreRunThoughTheirClaimIsFinalFirst(t *testing.T) {
	w, _ := onAModule(t, 6, vote.Samples{})
	job, _ := w.next(w.keepers[0])
	w.keepers[0].dead = true
	w.wantFinalBy(time.Second)
	if !job.Needed() {
		t.Error("the job would be cancelled")
	}
	if job.epoch.secrets.scoreASample = math.MaxFloat64; job.Needed() {
		t.Error("without secret samples the job would go on")
	}
}
