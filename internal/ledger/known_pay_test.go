package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

func TestKnownIssueSecondDeadlineNeverComes(t *testing.T) {
	tr := sealedTrial(t, score).openWith()
	tr.Stalled = true
	tr.cast(tr.validators[:100], first, tr.right())
	tr.RuleOn(vote.Spot())
	tr.Now++
	equal(t, "the call counts", tr.Call(0).Changes, true)
	tr.Rule()
	tr.Settle()
	e, p := tr.epoch().Summary(), tr.validators[0].In(tr.epoch()).GetPayout()
	early := e.GetSecondDeadline() - e.GetSettledAt()
	knownbug.Want(t, early <= 0 || e.GetDutiesExcused() || p.GetSlotsDone() == p.GetSlotsOwed(),
		"the epoch settled %d ms before its second deadline, and a punctual validator is paid for %d of %d slots", early, p.GetSlotsDone(), p.GetSlotsOwed())
}

// escalatingTrial returns a trial that is past its first deadline, and waits for its second committee.
func escalatingTrial(t *testing.T) *trial {
	t.Helper()
	tr := calledTrial(t, 5000)
	tr.pastDeadline()
	equal(t, "the phase", tr.Open().Summary().GetPhase(), pb.Phase_PHASE_ESCALATION)
	return tr
}

// wantSecondRoundKeptOrExcused settles a trial whose second committee has lost time, and has not voted.
func wantSecondRoundKeptOrExcused(tr *trial, kept bool, cause string) {
	tr.t.Helper()
	tr.Stalled = false
	tr.Settle()
	owed := tr.secondSlots()[0]
	knownbug.Want(tr.t, kept || owed == 0 || tr.epoch().Summary().GetDutiesExcused(), "after %s, %d second-round slots are still owed", cause, owed)
}

func TestKnownIssueAtOnceCutsSecondRound(t *testing.T) {
	tr := escalatingTrial(t)
	published, p := tr.Open().Summary().GetSecondDeadline(), proto.CloneOf(tr.Open().NextParams())
	p.EscalationMs /= 10
	accept(t, tr.Order(&pb.Order{Id: "shorter", Params: p, AtOnce: true}))
	cut := published - tr.Open().Summary().GetSecondDeadline()
	wantSecondRoundKeptOrExcused(tr, cut <= 0, fmt.Sprintf("an order that took %d ms off their deadline", cut))
}

func TestKnownIssueOutageCutsSecondRound(t *testing.T) {
	tr := escalatingTrial(t)
	tr.outage(tr.Open().Summary().GetSecondDeadline() - tr.Now + 1000)
	wantSecondRoundKeptOrExcused(tr, tr.epoch().Summary().GetSecondDeadline() > tr.Now, "an outage from their first deadline to their second")
}

func TestKnownIssueLongPeriodOutlastsCorrection(t *testing.T) {
	const day = 24 * 60 * 60 * 1000
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}, Tune: func(p *pb.Params) { p.PeriodMs = day }})
	right := ledgertest.Params()
	accept(t, n.Order(&pb.Order{Id: "correct", Params: right}))
	n.RunWhile(func() bool { return n.Open().Number() == 1 })
	accept(t, n.Order(&pb.Order{Id: "correct at once", Params: right, AtOnce: true}))
	wait := n.Open().Summary().GetDueAt() - n.Now
	knownbug.Want(t, wait < day/2, "after a correction at once, the next epoch is due in %v", time.Duration(wait)*time.Millisecond)
}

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
