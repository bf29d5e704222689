package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/protocol"
)

func TestKnownIssueStolenKeyAdoptsHost(t *testing.T) {
	const thiefs = 100_000
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, 0}})
	thief := n.NewOwner("thief", thiefs)
	// The consent takes only the host's key.
	result := thief.Give(thief.Adoption(n.Hosts[1], 0))
	n.Settle()
	held := protocol.Total(n.AccountOf(thief.Public()))
	knownbug.Want(t, held <= thiefs, "with a host's key alone, an owner went from %d to %d (%v)", thiefs, held, result.Err)
}

func TestKnownIssueNewcomerRaisesFloodAlert(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score, score, 0}})
	playHonestly(t, n, n.Hosts)
	n.Vote(n.Hosts, first, n.Honest)
	n.Settle()
	playHonestly(t, n, n.Hosts)
	n.Vote(n.Hosts, first, n.Honest)
	e := n.Settle().Summary()
	unbacked := 1 - float64(e.GetBackedWeight())/float64(e.GetStayingWeight())
	knownbug.Want(t, unbacked <= 0.05, "every host worked at its weight, and %.1f%% of the weight counts as unbacked", 100*unbacked)
}

func TestKnownIssueShortOutageLowersPay(t *testing.T) {
	rewardAfter := func(outageMs int64) uint64 {
		tr := newTrial(t, ledgertest.Config{})
		accept(t, tr.claimant.Claim(score, score))
		tr.RunTo(tr.Open().Summary().GetSealAt() - 2000)
		tr.outage(outageMs)
		tr.Seal()
		accept(t, tr.claimant.Open())
		tr.Settle()
		return tr.claimant.In(tr.epoch()).GetPayout().GetReward()
	}
	usual, got := rewardAfter(0), rewardAfter(8000)
	knownbug.Want(t, got >= usual, "a capped score earns %d, and %d after an outage of 8 s across the seal", usual, got)
}
