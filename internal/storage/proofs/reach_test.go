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

func TestAnswersToFetchesDoNotShowThatADiskWorks(t *testing.T) {
	ls := &links{send: func(uint64, []byte, bool) bool { return true }, byKeeper: map[uint64]*link{}}
	roster, now := []uint64{2}, time.Second
	answerAll := func(k kind) int {
		for end := now + 2*absentAfter; now < end; now += idleProbeGap {
			ls.probeIdle(now, roster)
			nonce := ls.newNonce()
			ls.ask(2, nonce, newMessage(k, nonce, 1, 0), now)
			ls.answered(2, nonce, now)
		}
		return ls.answering(now, roster)
	}
	if answerAll(kindKeep) != 1 || answerAll(kindFetch) != 0 {
		t.Error("a keeper must count as able to store while it acknowledges proofs, and not while it only acknowledges fetches")
	}
}
