package checks

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

const (
	shortWindow = 4 * time.Second
	lastMoment  = shortWindow + shortWindow/2 - 10*ms
	// The epoch is late if a claim is not final by this time after the seed.
	periodEnd = 2 * shortWindow
)

// newDustWorld returns a world in which the first host opens at once, and the others at the last moment.
// The last host has done no work. All claims' samples take each keeper about 5 s.
func newDustWorld(t *testing.T, hosts int) *world {
	n := ledgertest.New(t, ledgertest.Config{Weights: equalWeights(hosts), Tune: func(p *pb.Params) {
		p.ValidationMs, p.EscalationMs = shortWindow.Milliseconds(), shortWindow.Milliseconds()
	}})
	for _, h := range n.Hosts[:hosts-1] {
		h.Claim(score, score)
	}
	n.Hosts[hosts-1].Claim(score, 0)
	w := worldAfterSeal(t, n)
	w.sampleTime = 2 * ms
	w.open(w.Hosts[:1])
	w.at(lastMoment, func() { w.open(w.Hosts[1:]) })
	return w
}

func (w *world) wantSettledBy(latest time.Duration) {
	w.t.Helper()
	for w.Settled == nil {
		if w.now >= latest {
			w.t.Fatalf("after %v: {%v}", w.now, w.counts())
		}
		w.step()
	}
}

func TestOpeningAtTheLastMomentMakesNoEpochLate(t *testing.T) {
	const hosts = 80
	w := newDustWorld(t, hosts)
	w.wantSettledBy(periodEnd)
	if counts := w.Settled.Summary().GetCounts(); counts.GetAccepted() != hosts-1 || counts.GetRejected() != 1 {
		t.Errorf("the claims came to {%v}", counts)
	}
	if fake := w.Hosts[hosts-1].In(w.Settled); protocol.Accepted(protocol.FinalFact(fake.GetClaim()).GetOutcome()) || fake.GetPayout().GetBurnt() == 0 {
		t.Errorf("the fake came to {%v}", fake)
	}
}

func TestAnOutputThatWasComputedAheadFindsNoSampleWrongByItself(t *testing.T) {
	const hosts = 80
	w := newDustWorld(t, hosts)
	w.runTo(lastMoment - ms)
	for _, k := range w.keepers {
		k.classes[0].epoch.claims[hosts/4].ahead.right = ahead{}.right
	}
	w.edit = func(c *pb.Command) bool {
		if r := c.GetRuling(); r.GetWrong() && r.GetClaim() != w.Open().Standing(w.Hosts[hosts-1].Public()).GetClaimIndex() {
			t.Errorf("a keeper ruled {%v}", r)
		}
		return true
	}
	w.wantSettledBy(periodEnd)
}

func TestKeepersComputeNothingAheadForAFewUnopenedClaims(t *testing.T) {
	w := newDustWorld(t, 10)
	w.runTo(lastMoment - ms)
	for _, r := range w.ran {
		if r.claim != w.Open().Standing(w.Hosts[0].Public()).GetClaimIndex() {
			t.Fatalf("keeper %d ran %+v", r.keeper, r.task)
		}
	}
}

func TestIdleKeepersRunKnownHostsSpotSamplesBeforeTheOpenings(t *testing.T) {
	const known, newcomers = 12, 3
	ledgertest.Since(t, protocol.Version7)
	n := ledgertest.New(t, ledgertest.Config{Keepers: 5, Weights: append(equalWeights(known), make([]uint64, newcomers)...), Module: wasmtest.Mix()})
	n.Unsigned = true
	for _, h := range n.Hosts {
		h.Claim(score, score)
	}
	w := worldAfterSeal(t, n)
	w.sampleTime = ms
	w.runTo(100 * ms)
	spots := vote.UnbondedSpot().Len()
	if w.samplesRun() != known*spots {
		t.Errorf("keepers ran %d samples before any opening", w.samplesRun())
	}
	w.open(w.Hosts[:known])
	w.vote(w.Hosts, protocol.FirstRound, w.now, w.now)
	w.wantFinalBy(w.now + 100*ms)
	if w.samplesRun() != known*spots || w.counts().GetAccepted() != known {
		t.Errorf("keepers ran %d samples in all: {%v}", w.samplesRun(), w.counts())
	}
}
