package proofs

import (
	"testing"
	"time"
)

func TestAStoreKnowsWithoutAProofWhetherItCouldSaveOne(t *testing.T) {
	c := newCluster(t, 5)
	expect := func(what string, stalled bool) {
		t.Helper()
		c.wait(absentAfter + time.Second)
		if c.machines[0].store.Stalled() != stalled {
			t.Errorf("with %s, stalled is %v", what, !stalled)
		}
	}
	expect("all keepers idle", false)
	c.machines[1].store, c.machines[2].paused = nil, true
	expect("two keepers away", false)
	c.machines[3].paused = true
	expect("three keepers away", true)
	c.machines[2].paused = false
	expect("one of them back", false)
}
