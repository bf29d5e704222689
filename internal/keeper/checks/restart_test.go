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
