package ledger_test

import (
	"bytes"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// outage lets time pass with no entry, until the record comes back.
func (tr *trial) outage(ms int64) {
	tr.Now += ms
	tr.Log()
}

func TestAWorkPhaseThatLosesOverAQuarterStartsAgain(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	old := tr.claimant.ClaimCommand(tr.claimant.Work(score, score))
	accept(t, tr.Post(old))
	tr.outage(8000)
	equal(t, "attempt after a short outage", tr.epoch.Summary().GetAttempt(), 0)
	tr.outage(8000)
	tr.Sign()
	s := tr.epoch.Summary()
	if s.GetAttempt() != 1 || bytes.Equal(s.GetChallenge(), old.GetClaim().GetChallenge()) || s.GetSealAt() != tr.Now+s.GetParams().GetWorkMs() {
		t.Fatalf("after losing 16 of 60 seconds: %v", s)
	}
	equal(t, "refunded balance", tr.Account(tr.claimant.Name).GetBalance(), ledgertest.Funds)
	wantRefusal(t, tr.Post(old), pb.Reason_REASON_DRIFTED)
}

func TestTheSealWaitsForHostsToPostAfterAnOutage(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	tr.RunTo(tr.epoch.Summary().GetSealAt() - 5000)
	tr.outage(10_000)
	back := tr.Now
	accept(t, tr.claimant.Claim(score, score))
	tr.Seal()
	equal(t, "wait for the seal", tr.epoch.Summary().GetSealedAt()-back, 15_000)
}

func TestAnOutageOverTheWholeWindowCostsNoBondWeightOrReward(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score, score}})
	for _, h := range n.Hosts {
		accept(t, h.Claim(score, score))
	}
	n.Seal()
	accept(t, n.Hosts[0].Open())
	deadline := n.Open().Summary().GetDeadline()
	n.Now += 3_600_000
	accept(t, n.Hosts[1].Open())
	n.Now += 3_600_000
	accept(t, n.Hosts[2].Open())

	e := n.Settle()
	equal(t, "deadline", e.Summary().GetDeadline(), deadline)
	for _, h := range n.Hosts {
		p := h.In(e).GetPayout()
		if p.GetBurnt() != 0 || p.GetNextWeight() != score || p.GetReward() != score*ledgertest.Params().GetRewardPerUnit() {
			t.Errorf("%s: %v", h.Name, p)
		}
	}
}

func TestAnOutageBeforeTheSeedLeavesTheWindowWhole(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	tr.RunWhile(func() bool { return tr.epoch.Phase() < pb.Phase_PHASE_SEALED })
	tr.outage(3_600_000)
	tr.Sign()
	equal(t, "window", tr.epoch.Summary().GetDeadline()-tr.Now, ledgertest.Params().GetValidationMs())
}
