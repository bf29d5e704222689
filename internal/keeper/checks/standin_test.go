package checks

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

// wrongRunner is a keeper's engines with a runner that gives whatever a claim has opened.
type wrongRunner struct {
	checker
	w *world
}

func (r wrongRunner) Run(ctx context.Context, checks []vote.Check) error {
	err := r.checker.Run(ctx, checks)
	for _, check := range checks {
		_, opened := r.w.Open().Opened(r.w.Open().Standing(check.Host[:]).GetClaimIndex())
		for sample := range check.Samples.Without(check.Doubted).Without(check.InModule).Without(vote.Spot()).Each() {
			check.Into.Set(sample, opened.At(sample))
		}
	}
	return err
}

// withNoVotes returns six keepers of a module, with one opened claim that has some samples wrong. No claim has secret samples.
func withNoVotes(t *testing.T, wrong vote.Samples) (_ *world, claim uint32) {
	ledgertest.Since(t, protocol.Version7)
	n := ledgertest.New(t, ledgertest.Config{Keepers: 6, Weights: equalWeights(2), Module: wasmtest.Mix()})
	n.Unsigned = true
	for _, h := range n.Hosts {
		h.Claim(score, score)
	}
	w := worldAfterSeal(t, n)
	w.open(w.Hosts[:1]) // the other keeps the epoch open
	for sample := range wrong.Each() {
		w.batch[0].GetOpening().Outputs[sample*puzzle.ShortSize]++
	}
	for _, k := range w.keepers {
		k.begin(w.Open(), 0)
		k.classes[0].epoch.secrets = Secrets{}
	}
	return w, w.Open().Standing(w.Hosts[0].Public()).GetClaimIndex()
}

func TestKeepersWithAWrongRunnerDoNotOutrunASoundOne(t *testing.T) {
	testmode.Full(t)
	for runners := 2; runners <= 5; runners++ {
		for _, unit := range []time.Duration{ms, time.Second} {
			t.Run(fmt.Sprint(runners, " at ", unit), func(t *testing.T) {
				w, claim := withNoVotes(t, vote.Spot().Complement())
				for i, k := range w.keepers {
					if e := k.classes[0].epoch; i < runners {
						e.checker = wrongRunner{e.checker, w}
						continue
					}
					k.slowdown = unit / w.sampleTime
					k.freeAt = longestWait + 10*time.Second // it has a backlog
				}
				w.wantFinalBy(time.Minute)
				if w.Open().Finding(claim) == nil {
					t.Errorf("the claim has passed: {%v}", w.counts())
				}
			})
		}
	}
}

// All keepers have a backlog for most of the window, and the two with a wrong runner get through theirs first.
func TestKeepersWithAWrongRunnerDoNotOutrunASoundOneLateInTheWindow(t *testing.T) {
	testmode.Full(t)
	w, claim := withNoVotes(t, vote.Spot().Union(vote.UnbondedSpot()).Complement())
	for w.now < longestQuiet-ms {
		w.step()
	}
	for i, k := range w.keepers {
		k.freeAt = 55 * time.Second
		if e := k.classes[0].epoch; i < 2 {
			e.checker, k.freeAt = wrongRunner{e.checker, w}, 50*time.Second
		}
	}
	w.wantFinalBy(time.Minute)
	if w.Open().Finding(claim) == nil {
		t.Errorf("the claim has passed: {%v}", w.counts())
	}
}

// countingBonded counts the bonded samples that a keeper runs.
type countingBonded struct {
	checker
	count *int
}

func (c countingBonded) Run(ctx context.Context, checks []vote.Check) error {
	for _, check := range checks {
		*c.count += check.Doubted.Within(check.Samples).Within(vote.Spot()).Len()
	}
	return c.checker.Run(ctx, checks)
}

func TestAKeeperRunsTheBondedSamplesOnceForAllOfAClaimsWrongOnes(t *testing.T) {
	w, claim := withNoVotes(t, vote.Spot().Union(vote.UnbondedSpot()).Complement())
	counts := make([]int, len(w.keepers))
	for i, k := range w.keepers {
		e := k.classes[0].epoch
		e.checker = countingBonded{e.checker, &counts[i]}
	}
	w.wantFinalBy(longestWait + takeover)
	if w.Open().Finding(claim) == nil || slices.Max(counts) != vote.Spot().Len() {
		t.Errorf("keepers ran %v bonded samples, and the finding is {%v}", counts, w.Open().Finding(claim))
	}
}

func TestRunnersStandInAtOnceForAKeeperThatIsDown(t *testing.T) {
	w, claim := withNoVotes(t, vote.Samples{})
	w.keepers[0].dead, w.keepers[1].dead = true, true
	w.wantFinalBy(longestWait + takeover/2)
	for _, r := range w.ran {
		if !r.samples.Within(r.inModule).Empty() {
			t.Errorf("keeper %d ran samples of claim %d without its runner", r.keeper, claim)
		}
	}
}

func TestKeepersStandInForOneThatHangsWithoutTheirRunners(t *testing.T) {
	w, claim := withNoVotes(t, vote.Samples{})
	w.keepers[0].hung = true
	w.wantFinalBy(longestWait + 4*takeover)
	var inModule vote.Samples
	for _, r := range w.ran {
		inModule = inModule.Union(r.samples.Within(r.inModule))
	}
	if want := vote.Stripe(claim, 0, len(w.keepers)); inModule != want {
		t.Errorf("%d samples ran in the module, and the keeper that hangs owns %d", inModule.Len(), want.Len())
	}
}
