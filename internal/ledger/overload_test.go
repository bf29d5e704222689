package ledger_test

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// All posts reach the keepers at the seed, and their heartbeats wait behind the last.
func TestKeepersThatTakeOnePostASecondCostNoHostAnything(t *testing.T) {
	n, queue := sealedQueue(t, 120)
	for _, h := range n.Hosts {
		queue = append(queue, ballotOf(h, n.Honest))
	}
	for _, post := range queue {
		n.Now += 1000
		accept(t, n.Log(post)[0])
	}
	e := n.Settle()
	equal(t, "claims passed", int(e.Summary().GetCounts().GetPassed()), len(n.Hosts))
	wantPaidInFull(t, e, true, n.Hosts...)
}

// Keeper 1 takes the cartel's openings, and is too slow to log a heartbeat.
func TestHalfTheWeightGainsNoTimeAndNoPayByOpeningSlowly(t *testing.T) {
	n, queue := sealedQueue(t, 240)
	n.Log(queue[:120]...)
	n.Rule()
	for _, opening := range queue[120:] {
		n.Now += 1000
		n.Log(opening)
		beat(n, 0, 2, 3, 4, 5)
		n.Rule()
	}
	e := recordOf(n, 1)
	s := e.Summary()
	if s.GetPhase() != pb.Phase_PHASE_SETTLED || s.GetCounts().GetAbandoned() == 0 || s.GetSettledAt() > s.GetSeedAt()+window+window/2+2000 {
		t.Errorf("the epoch is {%v}", s)
	}
	wantPaidInFull(t, e, false, n.Hosts...)
}
