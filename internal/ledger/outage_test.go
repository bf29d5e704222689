package ledger_test

import (
	"bytes"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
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
	equal(t, "attempt after a short outage", tr.epoch().Summary().GetAttempt(), 0)
	tr.outage(8000)
	tr.Sign()
	s := tr.epoch().Summary()
	if s.GetAttempt() != 1 || bytes.Equal(s.GetChallenge(), old.GetClaim().GetChallenge()) || s.GetSealAt() != tr.Now+s.GetParams().GetWorkMs() {
		t.Fatalf("after losing 16 of 60 seconds: %v", s)
	}
	equal(t, "refunded balance", tr.Open().Account(tr.claimant.Name).GetBalance(), ledgertest.Funds)
	wantRefusal(t, tr.Post(old), pb.Reason_REASON_DRIFTED)
}

func TestTheSealWaitsForHostsToPostAfterAnOutage(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	tr.RunTo(tr.epoch().Summary().GetSealAt() - 5000)
	tr.outage(10_000)
	back := tr.Now
	equal(t, "published time of the seal", tr.epoch().Summary().GetSealAt()-back, 15_000)
	equal(t, "revision, which wakes hosts", tr.epoch().Summary().GetRevision(), tr.Open().Index())
	accept(t, tr.claimant.Claim(score, score))
	tr.Seal()
	equal(t, "wait for the seal", tr.epoch().Summary().GetSealedAt()-back, 15_000)
}

func TestHostsGetTimeToComeBackWhateverThePhaseAndTheWindows(t *testing.T) {
	for phase := pb.Phase_PHASE_WAITING; phase < pb.Phase_PHASE_SETTLED; phase++ {
		t.Run(phase.String(), func(t *testing.T) {
			n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}, Tune: func(p *pb.Params) {
				p.WorkMs, p.ValidationMs, p.EscalationMs = 2000, 2000, 2000
			}})
			h := n.Hosts[0]
			n.RunWhile(func() bool { return n.Open().Number() == 1 })
			n.RunWhile(func() bool { return n.Open().Phase() < min(phase, pb.Phase_PHASE_WORK) })
			if phase > pb.Phase_PHASE_WORK {
				accept(t, h.Claim(score, score))
				n.RunWhile(func() bool { return n.Open().Phase() < phase })
			}
			n.Now += 40_000
			n.Log()
			n.RunTo(n.Now + 29_000)
			if phase <= pb.Phase_PHASE_WORK {
				accept(t, h.Claim(score, score))
				n.Seal()
			}
			accept(t, h.Open())
			e := n.Settle()
			workedMs := uint64(e.Summary().GetSealAt() - e.Summary().GetWorkAt())
			equal(t, "earned", h.In(e).GetPayout().GetEarned(), 10*(score*2000/workedMs))
		})
	}
}

func TestEachQuarterOfTheWorkPhaseHasItsOwnPosts(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	next := uint64(score)
	for quarter := range int64(4) {
		tr.RunTo(tr.epoch().Summary().GetWorkAt() + quarter*window/4)
		for range protocol.MaxRaises {
			accept(t, tr.claimant.Claim(next, next))
			next++
		}
		wantRefusal(t, tr.claimant.Claim(next, next), pb.Reason_REASON_LIMIT)
	}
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
	tr.RunWhile(func() bool { return tr.epoch().Phase() < pb.Phase_PHASE_SEALED })
	tr.outage(3_600_000)
	tr.Sign()
	equal(t, "window", tr.epoch().Summary().GetDeadline()-tr.Now, ledgertest.Params().GetValidationMs())
}

func TestTheShortestOutageInValidationExcusesDuties(t *testing.T) {
	for gapMs, owed := range map[int64]uint64{5000: 1, 5001: 0} {
		tr := newTrial(t, ledgertest.Config{Tune: func(p *pb.Params) { p.ValidationMs = 600_000 }}).seal(score).openWith()
		tr.cast(tr.validators[:1], first, tr.right())
		tr.outage(gapMs)
		tr.Settle()
		tr.wantSlots(1, 1, tr.validators[0])
		tr.wantSlots(owed, 0, tr.validators[1:]...)
	}
}

func TestAnOutageInEscalationPutsOffAbandonmentByAsLong(t *testing.T) {
	tr := sealedTrial(t, score)
	tr.pastDeadline()
	tr.outage(6000)
	tr.Settle()
	equal(t, "delay", tr.claim().GetResolution().GetStamp()-tr.epoch().Summary().GetSecondDeadline(), 6000)
}
