package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

func trialWithKeepers(t *testing.T, keepers int, wrong ...int) *trial {
	t.Helper()
	return newTrial(t, ledgertest.Config{Keepers: keepers}).seal(score).openWith(wrong...)
}

func TestOneKeepersMistakePunishesNobody(t *testing.T) {
	for _, keepers := range []int{2, 3, 5} {
		tr := trialWithKeepers(t, keepers)
		equal(t, "a ruling of wrong counts", tr.rule(1, vote.Spot(), 30), true)
		equal(t, "a keeper confirms itself", tr.rule(1, vote.Spot(), 30), false)
		tr.cast(tr.validators, first, tr.right())
		tr.Settle()
		tr.wantFacts(passed)
		tr.wantOffence(noOffence, tr.Hosts...)
	}
}

func TestOneFaultyKeeperCoversOnlyItsStripe(t *testing.T) {
	testmode.Full(t)
	for _, keepers := range []int{2, 3, 5} {
		for place := range keepers {
			tr, keeper := trialWithKeepers(t, keepers, 0, 1), uint64(place+1)
			tr.rule(keeper, vote.All())
			equal(t, "it seconds itself", tr.rule(keeper, vote.All()), false)
			equal(t, "covered", tr.uncovered().Complement(), vote.Stripe(0, place, keepers))
			tr.cast(tr.validators, first, tr.opened())
			tr.Settle()
			tr.wantFacts(undecided, rejected)
		}
	}
}

func TestAnyTwoKeepersCoverAnothersStripe(t *testing.T) {
	tr := trialWithKeepers(t, 5)
	tr.rule(4, span(0, 1))
	tr.rule(5, span(1, 2))
	equal(t, "covered", tr.uncovered().Complement(), vote.Only(1))
	equal(t, "wanted of keeper 4", tr.Open().Cover(0, 4).Wanted, span(2, 127))
	equal(t, "unseconded", vote.ParseSamples(tr.claim().GetUnseconded()), vote.Only(0).Union(vote.Only(2)))
}

func TestAKeeperThatIsLeftAloneCoversWhatItHadFoundRightBefore(t *testing.T) {
	tr := trialWithKeepers(t, 2)
	tr.rule(1, vote.All())
	accept(t, changeRoster(tr.Net, func(k *pb.Keeper) bool { return k.GetId() == 1 }))
	tr.rule(1, tr.Open().Cover(0, 1).Wanted)
	tr.wantFacts(accepted)
}

func TestOnlyTwoCleanRulingsCoverADisputedSample(t *testing.T) {
	tr := trialWithKeepers(t, 5)
	disputed := vote.Only(30)
	tr.rule(2, disputed.Union(vote.Only(1)))
	tr.rule(3, disputed)
	tr.rule(1, vote.Only(0), 30)
	tr.cast(tr.validators, first, tr.right())
	equal(t, "uncovered, with every vote valid", tr.uncovered(), disputed)
	equal(t, "its accuser can take it back", tr.rule(1, disputed), false)
	equal(t, "a word counts", tr.rule(2, disputed), true)
	equal(t, "it counts twice", tr.rule(2, disputed), false)
	equal(t, "awaited of keepers 2 and 3", [2]vote.Samples{tr.Open().Cover(0, 2).Awaited, tr.Open().Cover(0, 3).Awaited}, [2]vote.Samples{{}, disputed})
	tr.wantFacts()
	tr.rule(3, disputed)
	tr.wantFacts(passed)
}

func TestADisputeThatHasEndedStaysEnded(t *testing.T) {
	tr := trialWithKeepers(t, 5)
	tr.rule(1, vote.Samples{}, 30)
	tr.rule(2, vote.Only(30))
	tr.rule(3, vote.Only(30))
	accept(t, changeRoster(tr.Net, func(*pb.Keeper) bool { return true }))
	equal(t, "another ruling of wrong counts", tr.rule(4, vote.Samples{}, 30), false)
	equal(t, "covered", tr.uncovered().Complement(), vote.Only(30))
}

func TestTwoKeepersMustFindTheSameSampleWrong(t *testing.T) {
	tr := trialWithKeepers(t, 5, 30, 31)
	tr.rule(1, vote.Samples{}, 30)
	tr.rule(2, vote.Samples{}, 31)
	equal(t, "false", tr.claim().GetRuledFalse(), false)
	tr.rule(1, vote.Samples{}, 31)
	finding := tr.claim().GetFinding()
	equal(t, "wrong sample", finding.GetSample(), 31)
	equal(t, "its opened output", string(finding.GetOpenedOutput()), string(tr.opened().At(31)))
	equal(t, "a ruling counts on a false claim", tr.rule(3, vote.All()) || tr.rule(3, vote.Samples{}, 30), false)
	equal(t, "keepers' samples", tr.epoch().Summary().GetCounts().GetKeeperSamples(), 3)
}

func TestALoneKeeperRulesAlone(t *testing.T) {
	tr := trialWithKeepers(t, 1, 0)
	tr.rule(1, vote.Samples{}, 0)
	tr.Vote(tr.validators, first, tr.Honest)
	tr.wantFacts(failed)
}

func TestADisputeEndsAfterItsLastFreeKeeperLeaves(t *testing.T) {
	tr := trialWithKeepers(t, 5, 0)
	tr.rule(1, vote.Samples{}, 0)
	accept(t, changeRoster(tr.Net, func(k *pb.Keeper) bool { return k.GetId() == 1 }))
	tr.Settle()
	tr.wantFacts(undecided, rejected)
}

func TestTheWordOfAKeeperThatHasLeftPunishesNobody(t *testing.T) {
	tr := trialWithKeepers(t, 5)
	tr.rule(5, vote.Samples{}, 30)
	accept(t, changeRoster(tr.Net, func(k *pb.Keeper) bool { return k.GetId() != 5 }))
	equal(t, "its rulings count", tr.rule(5, vote.Spot(), 30), false)
	tr.cast(tr.validators, first, tr.right())
	equal(t, "the sample is still disputed", tr.uncovered().Has(30), true)
	tr.rule(1, vote.Samples{}, 30)
	equal(t, "false", tr.claim().GetRuledFalse(), false)
	tr.Settle()
	tr.wantFacts(passed)
}

func TestOneOfTwoKeepersCannotOverruleTheOthersFinding(t *testing.T) {
	tr := trialWithKeepers(t, 2, 30)
	tr.rule(1, vote.Spot(), 30)
	tr.rule(2, vote.Only(30))
	equal(t, "it confirms itself", tr.rule(2, vote.Only(30)), false)
	tr.cast(tr.validators, first, tr.opened())
	tr.Settle()
	tr.wantFacts(undecided, rejected)
}

func TestARulingOnNoOpenedClaimChangesNothing(t *testing.T) {
	tr := newTrial(t, ledgertest.Config{})
	equal(t, "it counts before the seal", tr.rule(1, vote.All()), false)
	tr.seal(score)
	equal(t, "it counts before the opening", tr.rule(1, vote.All()), false)
}

func TestAMisshapenRulingIsRefused(t *testing.T) {
	tr := openTrial(t, score)
	nothing := vote.Samples{}.Append(nil)
	for _, r := range []*pb.Ruling{
		{}, {Clean: nothing, Scope: pb.Scope_SCOPE_ALL}, {Clean: nothing, Wrong: true, Sample: puzzle.Samples},
		{Clean: vote.All().Append(nil), Wrong: true, Sample: 5}, {Clean: nothing, Wrong: true, RightOutput: []byte{1}},
	} {
		r.Epoch, r.Keeper = 1, 1
		wantRefusal(t, tr.Log(&pb.Command{Kind: &pb.Command_Ruling{Ruling: r}})[0], pb.Reason_REASON_MALFORMED)
	}
}
