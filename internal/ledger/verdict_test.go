package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

func TestThe86thSlotDecides(t *testing.T) {
	for done, outcome := range map[uint64]pb.Outcome{score: passed, 0: failed} {
		tr := openTrial(t, done)
		tr.Vote(tr.validators[:85], first, tr.Honest)
		tr.want(none, none)
		tr.Vote(tr.validators[85:86], first, tr.Honest)
		tr.want(outcome, none)
		v := tr.claim().GetVerdict()
		equal(t, "slots in the verdict", v.GetValidSlots()+v.GetInvalidSlots(), 86)
	}
}

func TestWith43SilentSlotsAClaimIsUndecidedAndTimeAloneClosesIt(t *testing.T) {
	for done, resolution := range map[uint64]pb.Outcome{score: upheld, 0: rejected} {
		tr := openTrial(t, done)
		tr.Vote(tr.validators[:85], first, tr.Honest)
		tr.RunTo(tr.epoch.Summary().GetDeadline() - 2000)
		tr.want(none, none)
		tr.Settle()
		tr.want(undecided, resolution)
		equal(t, "time of settlement", tr.epoch.Summary().GetSettledAt(), tr.epoch.Summary().GetDeadline()+1)
	}
}

func TestAClaimIsUndecidedOnceNeitherSideCanWin(t *testing.T) {
	tr := openTrial(t, 0)
	tr.Vote(tr.validators[:42], first, valid)
	tr.want(none, none)
	tr.Vote(tr.validators[42:43], first, valid)
	tr.want(undecided, rejected)
	equal(t, "basis", tr.claim().GetVerdict().GetBasis(), pb.Basis_BASIS_DEADLOCK)
}

func TestAVerdictWaitsPastTheDeadlineForRulingsOnTimelyVotes(t *testing.T) {
	tr := sealedTrial(t, score)
	tr.Stalled = true
	accept(t, tr.claimant.Open())
	tr.Vote(tr.validators, first, valid)
	tr.pastDeadline()
	tr.want(none, none)
	tr.Rule()
	tr.want(passed, none)
}

func TestTheSecondCommitteeVotesEarlyButResolvesOnlyAfterTheVerdict(t *testing.T) {
	tr := openTrial(t, score)
	tr.Vote(tr.validators[:85], first, valid)
	// With 43 slots silent the second committee would be skipped, so one of them accuses.
	tr.Vote(tr.validators[85:86], first, invalid)
	tr.pastMidpoint()
	equal(t, "called", tr.epoch.Progress().GetCalled()[0], 1)
	tr.Vote(tr.validators[:85], second, valid)
	equal(t, "called at 340 slots", tr.epoch.Progress().GetCalled()[0], 1)
	tr.Vote(tr.validators[86:87], second, valid)
	equal(t, "called at 344 slots", tr.epoch.Progress().GetCalled()[0], 0)
	tr.want(none, none)
	tr.Settle()
	tr.want(undecided, upheld)
	equal(t, "basis", tr.claim().GetResolution().GetBasis(), pb.Basis_BASIS_SECOND_COMMITTEE)
	equal(t, "keepers' samples", tr.epoch.Summary().GetCounts().GetKeeperSamples(), puzzle.SpotSamples+2)
}

func TestAnEscalationThatNobodyAnswersSettlesOnTime(t *testing.T) {
	tr := sealedTrial(t, score)
	tr.pastMidpoint()
	tr.want(undecided, none)
	accept(t, tr.claimant.Open())
	tr.Settle()
	tr.want(undecided, upheld)
	equal(t, "basis", tr.claim().GetResolution().GetBasis(), pb.Basis_BASIS_RERUN)
	equal(t, "called", tr.epoch.Summary().GetCounts().GetCalled(), 1)
	equal(t, "duties on a late opening", tr.validators[0].In(tr.epoch).GetPayout().GetSlotsOwed(), 0)
	equal(t, "time of settlement", tr.epoch.Summary().GetSettledAt(), tr.epoch.Summary().GetDeadline()+1)
}

func TestTheSecondCommitteeIsSkippedWhenOverAThirdIsSilent(t *testing.T) {
	tr := openTrial(t, score)
	tr.Vote(tr.validators[:85], first, valid)
	tr.Settle()
	tr.want(undecided, upheld)
	equal(t, "called", tr.epoch.Summary().GetCounts().GetCalled(), 0)
}

func TestAnUnopenedClaimIsAbandonedAndCostsNoCheck(t *testing.T) {
	tr := sealedTrial(t, score)
	tr.Settle()
	tr.want(undecided, abandoned)
	tr.wantOffence(pb.Offence_OFFENCE_UNSPECIFIED, tr.claimant)
	s := tr.epoch.Summary()
	equal(t, "keepers' samples", s.GetCounts().GetKeeperSamples(), 0)
	equal(t, "time of settlement", s.GetSettledAt(), s.GetSecondDeadline())
}

// capture hands an attacker some slots of one round while keepers stall and honest validators stay silent.
func capture(t *testing.T, done uint64, round uint32, slots int, voter ledgertest.Voter) *trial {
	t.Helper()
	tr := sealedTrial(t, done)
	if round == second {
		tr.pastMidpoint()
	}
	tr.Stalled = true
	accept(t, tr.claimant.Open())
	if round == second {
		tr.Rule()
	}
	tr.Vote(tr.validators[:slots], round, voter)
	return tr
}

func forEachCapture(t *testing.T, test func(t *testing.T, round uint32, slots int, slowHonest bool)) {
	for _, round := range []uint32{first, second} {
		for _, slots := range []int{86, 110, 128} {
			for _, slow := range []bool{false, true} {
				t.Run(fmt.Sprintf("round %d, %d slots, honest votes late %t", round, slots, slow), func(t *testing.T) { test(t, round, slots, slow) })
			}
		}
	}
}

func (tr *trial) finish(round uint32, captured int, slowHonest bool) {
	if slowHonest {
		tr.RunTo(tr.epoch.Summary().GetDeadline() - 2000)
		tr.Vote(tr.validators[captured:], round, tr.Honest)
	}
	tr.Stalled = false
	tr.Settle()
}

func TestACapturedCommitteeCannotPassAClaimWithNoWork(t *testing.T) {
	forEachCapture(t, func(t *testing.T, round uint32, slots int, slowHonest bool) {
		tr := capture(t, 0, round, slots, valid)
		tr.finish(round, slots, slowHonest)
		tr.want(undecided, rejected)
		tr.wantOffence(pb.Offence_OFFENCE_BAD_CLAIM, tr.claimant)
		if round == first {
			tr.wantOffence(pb.Offence_OFFENCE_BACKED_FALSE_CLAIM, tr.validators[:slots]...)
		} else {
			equal(t, "claims with no work that reach a second committee", tr.epoch.Summary().GetCounts().GetCalled(), 0)
		}
		tr.wantOffence(pb.Offence_OFFENCE_UNSPECIFIED, tr.validators[slots:]...)
	})
}

func TestACapturedCommitteeCannotFailAnHonestClaim(t *testing.T) {
	forEachCapture(t, func(t *testing.T, round uint32, slots int, slowHonest bool) {
		tr := capture(t, score, round, slots, invalid)
		tr.finish(round, slots, slowHonest)
		tr.want(undecided, upheld)
		tr.wantOffence(pb.Offence_OFFENCE_FALSE_ACCUSATION, tr.validators[:slots]...)
		tr.wantOffence(pb.Offence_OFFENCE_UNSPECIFIED, slices.Concat(tr.validators[slots:], []*ledgertest.Host{tr.claimant})...)
	})
}

// paddedTrial returns an opened claim that is false, but only past its spot check.
func paddedTrial(t *testing.T) *trial {
	t.Helper()
	for attempt := range 50 {
		tr := newTrial(t, ledgertest.Config{Name: fmt.Sprint(attempt)})
		accept(t, tr.claimant.Claim(score, score*95/100))
		tr.Seal()
		accept(t, tr.claimant.Open())
		tr.Rule()
		if !tr.claim().GetRuledFalse() && tr.Rerun(ledger.Task{Epoch: 1, Scope: pb.Scope_SCOPE_ALL}).Run(1).GetWrong() {
			return tr
		}
	}
	t.Fatal("no seed hid the padding from the spot check")
	return nil
}

func TestOneHonestAccusationVetoesACapturedCommittee(t *testing.T) {
	tr := paddedTrial(t)
	tr.Vote(tr.validators[127:], first, tr.Honest)
	tr.Vote(tr.validators[:127], first, valid)
	tr.want(none, none)
	tr.Settle()
	tr.want(undecided, rejected)
}

func TestAClaimRuledFalseAfterItPassedIsForfeit(t *testing.T) {
	tr := paddedTrial(t)
	tr.Vote(tr.validators[:86], first, valid)
	tr.want(passed, none)
	tr.Stalled = true
	tr.Vote(tr.validators[86:], first, tr.Honest)
	tr.pastDeadline()
	equal(t, "phase while the accusation waits", tr.epoch.Phase(), pb.Phase_PHASE_ESCALATION)
	tr.Rule()
	tr.want(passed, none)
	tr.wantOffence(pb.Offence_OFFENCE_FORFEIT, tr.claimant)
	tr.wantOffence(pb.Offence_OFFENCE_BACKED_FALSE_CLAIM, tr.validators[:86]...)
	equal(t, "next weight", tr.claimant.In(tr.epoch).GetPayout().GetNextWeight(), 0)
	equal(t, "validators left", tr.Open().Table().Len(), 42)
}

func TestKeepersRejectHiddenPaddingWhenEveryValidatorIsSilent(t *testing.T) {
	tr := paddedTrial(t)
	tr.Settle()
	tr.want(undecided, rejected)
}

func TestOneKeepersMistakePunishesNobody(t *testing.T) {
	for _, keepers := range []int{2, 3, 5} {
		tr := newTrial(t, ledgertest.Config{Keepers: keepers})
		accept(t, tr.claimant.Claim(score, score))
		tr.Seal()
		accept(t, tr.claimant.Open())
		mistake := &pb.Command{Kind: &pb.Command_Ruling{Ruling: &pb.Ruling{Epoch: 1, Keeper: 1, Scope: pb.Scope_SCOPE_SPOT, Wrong: true, Sample: 3}}}
		results := tr.Log(mistake, mistake)
		equal(t, "a keeper confirms itself", results[1].Changes, false)
		tr.Vote(tr.validators, first, valid)
		tr.Settle()
		tr.want(passed, none)
		tr.wantOffence(pb.Offence_OFFENCE_UNSPECIFIED, tr.Hosts...)
	}
}

func TestALoneKeeperRulesAlone(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{Keepers: 1})
	accept(t, tr.claimant.Claim(score, 0))
	tr.Seal()
	accept(t, tr.claimant.Open())
	tr.Vote(tr.validators, first, tr.Honest)
	tr.Settle()
	tr.want(failed, none)
}

func TestAFalseAccuserCostsKeepersOneRulingHoweverManyClaimsItAccuses(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, 20)})
	playHonestly(t, n, n.Hosts)
	n.Vote(n.Hosts[:1], first, invalid)
	n.Vote(n.Hosts[1:], first, valid)
	counts := n.Settle().Summary().GetCounts()
	equal(t, "passed", counts.GetPassed(), 20)
	equal(t, "keepers' samples", counts.GetKeeperSamples(), 20*puzzle.SpotSamples+2)
}

// playHonestly has hosts claim the usual score and open their claims.
func playHonestly(t *testing.T, n *ledgertest.Net, hosts []*ledgertest.Host) {
	t.Helper()
	for _, h := range hosts {
		accept(t, h.Claim(score, score))
	}
	n.Seal()
	for _, h := range hosts {
		accept(t, h.Open())
	}
}
