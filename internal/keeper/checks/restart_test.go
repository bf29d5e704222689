package checks

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/protocol"
)

// With no restart, keepers call nobody here: they need less time than the first round took.
func TestARestartedKeeperCallsNoNeedlessCommittee(t *testing.T) {
	w := newWorld(t, 3, equalWeights(100), 0)
	w.sampleTime = ms
	w.open(w.Hosts)
	w.vote(w.Hosts[25:], protocol.FirstRound, 3000*ms, 3100*ms)
	w.runTo(3100 * ms)
	w.keepers[0].dead = true
	w.addKeeper(1)
	w.wantFinalBy(20 * time.Second)
	if w.counts().GetCalled() != 0 {
		t.Errorf("a restarted keeper called %d second committees", w.counts().GetCalled())
	}
}

func TestABusyMomentCallsNoCommittee(t *testing.T) {
	for name, restarts := range map[string]bool{"in mid-round": false, "just after a restart": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, equalWeights(100), 0)
			w.sampleTime = ms / 2
			w.open(w.Hosts)
			w.vote(w.Hosts[25:], protocol.FirstRound, 3000*ms, 3100*ms)
			w.runTo(3300 * ms)
			if restarts {
				w.keepers[0].dead = true
				w.addKeeper(1)
			}
			for jobs := len(w.jobs); len(w.jobs) == jobs; w.step() {
				w.sampleTime = 30 * ms
			}
			w.sampleTime = ms / 2
			w.wantFinalBy(20 * time.Second)
			if w.counts().GetCalled() != 0 {
				t.Errorf("one slow job called %d second committees", w.counts().GetCalled())
			}
		})
	}
}
