package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

func TestThe86thSlotDecides(t *testing.T) {
	for done, outcome := range map[uint64]pb.Outcome{score: passed, 0: failed} {
		tr := openTrial(t, done)
		tr.Rule()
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
		tr.RunTo(tr.epoch().Summary().GetDeadline() - 2000)
		tr.want(none, none)
		tr.Settle()
		tr.want(undecided, resolution)
		equal(t, "basis", tr.claim().GetVerdict().GetBasis(), pb.Basis_BASIS_DEADLINE)
		// Late votes are waited for only where they are owed.
		s := tr.epoch().Summary()
		last := map[pb.Outcome]int64{upheld: s.GetSecondDeadline(), rejected: s.GetDeadline()}[resolution]
		equal(t, "time of settlement", s.GetSettledAt(), last+1)
	}
}

func TestAClaimIsUndecidedOnceNeitherSideCanWin(t *testing.T) {
	for done, resolution := range map[uint64]pb.Outcome{score: upheld, 0: rejected} {
		tr := openTrial(t, done)
		tr.Rule()
		against := guessed
		if done == 0 {
			against = tr.opened()
		}
		tr.cast(tr.validators[:42], first, against)
		tr.want(none, none)
		tr.cast(tr.validators[42:43], first, against)
		tr.want(undecided, resolution)
		equal(t, "basis", tr.claim().GetVerdict().GetBasis(), pb.Basis_BASIS_DEADLOCK)
	}
}

func TestAVerdictWaitsPastTheDeadlineForRulingsOnTimelyVotes(t *testing.T) {
	for done, outcome := range map[uint64]pb.Outcome{score: passed, 0: failed} {
		tr := sealedTrial(t, done)
		tr.Stalled = true
		accept(t, tr.claimant.Open())
		tr.cast(tr.validators, first, tr.right())
		tr.pastDeadline()
		tr.wantFacts()
		tr.Rule()
		tr.wantFacts(outcome)
	}
}

func TestSevenOfNineSlotsCoverASampleButNoneCoverTheFirstTwo(t *testing.T) {
	tr := sealedTrial(t, score).openWith()
	tr.cast(tr.validators[20:26], first, tr.right())
	tr.cast(tr.validators[26:27], first, guessed)
	equal(t, "uncovered with six valid slots", tr.uncovered(), vote.All())
	tr.cast(tr.validators[28:29], first, tr.right())
	equal(t, "covered with the seventh", tr.uncovered().Complement(), vote.Only(28))

	tr.cast(slices.Concat(tr.validators[:20], tr.validators[29:]), first, tr.right())
	equal(t, "uncovered with 126 valid slots", tr.uncovered(), vote.Spot())
	tr.wantFacts()
	tr.rule(1, vote.Only(0))
	tr.wantFacts()
	tr.rule(2, vote.Only(1))
	tr.wantFacts(passed)
}

func TestAQuorumPassesNoClaimWithAnUncoveredSample(t *testing.T) {
	tr := openTrial(t, score)
	tr.cast(slices.Concat(tr.validators[:50], tr.validators[53:]), first, tr.right())
	equal(t, "uncovered", tr.uncovered(), span(52, 58))
	tr.cover(span(52, 57))
	tr.wantFacts()
	tr.cover(vote.Only(58))
	tr.wantFacts(passed)
}

func TestTheVoteThatCoversTheLastNineSamplesIsNoticedAtOnce(t *testing.T) {
	tr := sealedTrial(t, score).openWith()
	for position := range tr.validators {
		if !slices.Contains([]int{44, 47, 50, 53, 56}, position) {
			tr.cast(tr.validators[position:position+1], first, tr.right())
		}
	}
	tr.RuleOn(vote.Spot())
	equal(t, "uncovered", tr.uncovered(), span(50, 58))
	tr.cast(tr.validators[50:51], first, tr.right())
	tr.wantFacts(passed)
}

func TestAcceptanceIsPublishedBeforeTheVerdictAndIsFinal(t *testing.T) {
	tr := openTrial(t, score)
	tr.Rule()
	tr.wantFacts(accepted)
	equal(t, "basis", tr.claim().GetAcceptance().GetBasis(), pb.Basis_BASIS_COVERED)
	equal(t, "a ruling counts", tr.rule(1, vote.Samples{}, 5) || tr.rule(2, vote.Samples{}, 5), false)
	tr.cast(tr.validators, first, tr.right())
	tr.Settle()
	tr.wantFacts(accepted, passed)
	tr.wantSlots(1, 1, tr.validators...)
	equal(t, "accepted claims", tr.epoch().Summary().GetCounts().GetAccepted(), 1)
}

func TestAClaimOpenedAfterTheMidpointIsLeftToKeepersAndSettlesOnTime(t *testing.T) {
	tr := sealedTrial(t, score)
	tr.pastMidpoint()
	tr.want(undecided, none)
	accept(t, tr.claimant.Open())
	tr.Settle()
	tr.wantFacts(undecided, upheld)
	equal(t, "basis", tr.claim().GetResolution().GetBasis(), pb.Basis_BASIS_RERUN)
	tr.wantSlots(0, 0, tr.validators...)
	equal(t, "time of settlement", tr.epoch().Summary().GetSettledAt(), tr.epoch().Summary().GetDeadline()+1)
}

func TestAnUnopenedClaimIsAbandonedAndCostsNoCheck(t *testing.T) {
	tr := sealedTrial(t, score)
	tr.Settle()
	tr.wantFacts(undecided, abandoned)
	tr.wantOffence(noOffence, tr.claimant)
	s := tr.epoch().Summary()
	equal(t, "keepers' samples", s.GetCounts().GetKeeperSamples(), 0)
	equal(t, "time of settlement", s.GetSettledAt(), s.GetSecondDeadline()+1)
}

func TestAnAbandonedClaimCannotBeOpened(t *testing.T) {
	tr := sealedTrial(t, score)
	tr.pastDeadline()
	abandonAt := tr.epoch().Summary().GetSecondDeadline()
	tr.RunTo(abandonAt - 2000)
	tr.GoTo(abandonAt)
	tr.Now++
	wantRefusal(t, tr.claimant.Open(), pb.Reason_REASON_TOO_LATE)
	tr.wantFacts(undecided, abandoned)
}

// forEachCapture hands an attacker some validators' slots of one round, while keepers stall.
// The other validators are honest, and silent or late. The test sees the settled epoch.
func forEachCapture(t *testing.T, done uint64, outputs func(*trial) *vote.Outputs, test func(tr *trial, round uint32, captured int)) {
	for _, round := range []uint32{first, second} {
		for _, captured := range []int{86, 110, 128} {
			for _, late := range []bool{false, true} {
				t.Run(fmt.Sprintf("round %d, %d captured, honest votes late %t", round, captured, late), func(t *testing.T) {
					tr := sealedTrial(t, done)
					tr.Stalled = true
					accept(t, tr.claimant.Open())
					if round == second {
						accept(t, tr.Call(0))
					}
					tr.cast(tr.validators[:captured], round, outputs(tr))
					if late {
						tr.RunTo(tr.epoch().Summary().GetDeadline() - 2000)
						tr.cast(tr.validators[captured:], round, tr.right())
					}
					tr.Stalled = false
					tr.Settle()
					tr.wantOffence(noOffence, tr.validators[captured:]...)
					test(tr, round, captured)
				})
			}
		}
	}
}

func TestACapturedCommitteeCannotPassAClaimWithNoWork(t *testing.T) {
	testmode.Full(t)
	forEachCapture(t, 0, (*trial).opened, func(tr *trial, round uint32, _ int) {
		tr.wantFacts(undecided, rejected)
		tr.wantOffence(pb.Offence_OFFENCE_BAD_CLAIM, tr.claimant)
		if round == first {
			tr.wantOffence(pb.Offence_OFFENCE_BACKED_FALSE_CLAIM, tr.validators[0])
		}
	})
}

func TestACapturedCommitteeCannotFailAnHonestClaim(t *testing.T) {
	testmode.Full(t)
	forEachCapture(t, score, func(*trial) *vote.Outputs { return guessed }, func(tr *trial, _ uint32, _ int) {
		tr.want(undecided, upheld)
		tr.wantOffence(noOffence, tr.Hosts...)
	})
}

func TestThreeHonestOrSilentSlotsSendAWrongSampleToKeepers(t *testing.T) {
	for _, silent := range []bool{true, false} {
		tr := paddedTrial(t, 40)
		if !silent {
			tr.cast(tr.validators[32:35], first, tr.right())
		}
		tr.cast(slices.Concat(tr.validators[:32], tr.validators[35:]), first, tr.opened())
		tr.wantFacts()
		tr.Settle()
		tr.wantFacts(undecided, rejected)
		tr.wantOffence(pb.Offence_OFFENCE_BAD_CLAIM, tr.claimant)
		// Only those whose windows hold the wrong sample are shown to have colluded.
		tr.wantOffence(pb.Offence_OFFENCE_BACKED_FALSE_CLAIM, tr.validators[35:41]...)
		tr.wantOffence(noOffence, slices.Concat(tr.validators[:35], tr.validators[41:])...)
		tr.wantSlots(0, 0, tr.validators...)
	}
}

func TestHonestValidVotesOnAFalseClaimAreNoOffence(t *testing.T) {
	tr := paddedTrial(t, 40)
	tr.cast(tr.validators, first, tr.right())
	valid, invalid := protocol.CountSlots(tr.claim().GetFirstVotes())
	equal(t, "valid and invalid slots", [2]int{valid, invalid}, [2]int{119, 9})
	tr.Settle()
	tr.wantFacts(undecided, rejected)
	tr.wantOffence(noOffence, tr.validators...)
}

func TestKeepersRejectHiddenPaddingWhenEveryValidatorIsSilent(t *testing.T) {
	tr := paddedTrial(t, 127)
	tr.Settle()
	tr.wantFacts(undecided, rejected)
	equal(t, "wrong sample", tr.claim().GetFinding().GetSample(), 127)
}

// Lazy validators that could say valid without a check would lift the cartel to a quorum. Most of the rest are silent.
func TestNoPaddedClaimPassesWithHalfColludingAndAQuarterLazy(t *testing.T) {
	const claims = 200
	n := ledgertest.New(t, ledgertest.Config{Weights: append([]uint64{49, 25, 2, 24}, make([]uint64, claims)...)})
	cheats := n.Hosts[4:]
	for _, h := range cheats {
		accept(t, h.Claim(score, score*100/115))
	}
	n.Seal()
	for _, h := range cheats {
		accept(t, h.Open())
	}
	n.RuleOn(vote.Spot())
	for i, voter := range []ledgertest.Voter{n.Colluding, ledgertest.Guessing, n.Honest} {
		for votes := range slices.Chunk(n.Hosts[i].Votes(first, voter), protocol.MaxVotes) {
			accept(t, n.Hosts[i].Cast(n.Hosts[i].BallotOf(first, votes...)))
		}
	}
	e := n.Settle()
	counts, lazy := e.Summary().GetCounts(), n.Hosts[1].In(e).GetPayout()
	equal(t, "claims accepted", counts.GetAccepted(), 0)
	equal(t, "claims caught", counts.GetFailed()+counts.GetRejected(), claims)
	equal(t, "the lazy validator's slots done", lazy.GetSlotsDone(), 0)
}
