package checks

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

func (w *world) wantUnderATenthRun() {
	w.t.Helper()
	each := float64(w.samplesRun()) / float64(len(w.Hosts))
	w.t.Logf("keepers ran %.1f samples a claim", each)
	if each >= puzzle.Samples/10.0 {
		w.t.Fail()
	}
}

// All ballots are ready at once, and the log takes one a millisecond, which is half of the window in all.
func TestBallotsThatQueueForTheKeepersAreNoSilence(t *testing.T) {
	testmode.Full(t)
	const hosts = 1000
	n := ledgertest.New(t, ledgertest.Config{Weights: equalWeights(hosts), Tune: func(p *pb.Params) { p.ValidationMs = 2 * hosts }})
	var claims []*pb.Command
	for _, h := range n.Hosts {
		claims = append(claims, h.ClaimCommand(h.Work(score, score)))
	}
	n.Log(claims...)
	w := worldAfterSeal(t, n)
	w.open(w.Hosts)
	w.vote(w.Hosts, protocol.FirstRound, 0, hosts*ms)
	w.wantFinalBy(hosts*ms + 100*ms)
	w.wantUnderATenthRun()
}

// Validators hold their votes, and then send them in a few bursts.
func TestAShortPauseInCostlyVotesIsNoSilence(t *testing.T) {
	const hosts, bursts, pause = 200, 10, time.Second
	w := newWorld(t, 5, equalWeights(hosts), 0)
	w.sampleTime = 4 * ms
	w.open(w.Hosts)
	for i := range bursts {
		at := time.Duration(i+1) * pause
		w.vote(w.Hosts[i*hosts/bursts:][:hosts/bursts], protocol.FirstRound, at, at)
	}
	w.wantFinalBy(bursts*pause + 100*ms)
	w.wantUnderATenthRun()
}

func TestStripesAddSamplesOnlyForKeepersThatAreDown(t *testing.T) {
	const hosts, keepers = 10, 5
	for dead := range 3 {
		w := newWorld(t, keepers, equalWeights(hosts), 0)
		for _, k := range w.keepers[:dead] {
			k.dead = true
		}
		w.open(w.Hosts)
		w.wantFinalBy(longestQuiet + takeover/2)
		if want := hosts * puzzle.Samples * (keepers + dead) / keepers; w.samplesRun() != want {
			t.Errorf("with %d down, keepers ran %d samples, want %d", dead, w.samplesRun(), want)
		}
	}
}
