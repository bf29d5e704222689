package ledger_test

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

func givingUp(keeper uint64, clean vote.Samples) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Ruling{Ruling: &pb.Ruling{Epoch: 1, Keeper: keeper, Clean: clean.Append(nil), GivesUp: true}}}
}

func TestAClaimThatIsGivenUpEndsWithNoPayAndNoBurn(t *testing.T) {
	for name, voters := range map[string]int{"with every vote valid": 1, "with no votes": 0} {
		t.Run(name, func(t *testing.T) {
			tr := trialWithKeepers(t, 2, 30)
			tr.Stalled = true
			tr.rule(1, vote.Spot(), 30)
			tr.rule(2, vote.Only(30))
			tr.cast(tr.validators[:voters*len(tr.validators)], first, tr.opened())
			tr.RunWhile(func() bool {
				tr.Log(givingUp(9, vote.Samples{}))
				if !tr.Open().Cover(0, 1).Overdue {
					tr.Log(givingUp(1, vote.Samples{}))
				}
				return !tr.Open().Cover(0, 1).Overdue
			})
			tr.Log(givingUp(9, vote.Samples{}))
			equal(t, "it is final on an early word, or a stranger's", tr.Open().Cover(0, 1).Final, false)

			tr.Log(givingUp(1, vote.Samples{}))
			tr.Log(givingUp(2, vote.Samples{}))
			equal(t, "the open epoch", tr.Open().Number(), 2)
			tr.wantFacts(undecided, abandoned)
			equal(t, "basis", tr.claim().GetResolution().GetBasis(), pb.Basis_BASIS_RULING)
			tr.wantOffence(noOffence, tr.Hosts...)
			tr.wantSlots(0, 0, tr.validators...)
			paid := tr.claimant.In(tr.epoch()).GetPayout()
			equal(t, "reward, burn and fee", [3]uint64{paid.GetReward(), paid.GetBurnt(), paid.GetFee()}, [3]uint64{0, 0, tr.epoch().Summary().GetParams().GetFee()})
		})
	}
}

func TestOneFaultyKeeperGivesUpNoClaim(t *testing.T) {
	for want, wrong := range map[pb.Outcome][]int{upheld: nil, rejected: {30}} {
		tr := trialWithKeepers(t, 5, wrong...)
		tr.Stalled = true
		tr.RunWhile(func() bool { return !tr.Open().Cover(0, 1).Overdue })
		equal(t, "its word counts", tr.Log(givingUp(5, vote.Samples{}))[0].Changes, true)
		equal(t, "it counts twice", tr.Log(givingUp(5, vote.Samples{}))[0].Changes, false)
		tr.Rule()
		tr.wantFacts(undecided, want)
	}
}

func TestAKeeperThatIsLeftAloneGivesUpAlone(t *testing.T) {
	tr := trialWithKeepers(t, 2)
	tr.Stalled = true
	tr.RunWhile(func() bool { return !tr.Open().Cover(0, 1).Overdue })
	tr.Log(givingUp(1, vote.Samples{}))
	accept(t, changeRoster(tr.Net, func(k *pb.Keeper) bool { return k.GetId() == 1 }))
	equal(t, "it has no more to say", tr.Open().Cover(0, 1).GaveUp, false)
	tr.Log(givingUp(1, vote.Samples{}))
	tr.wantFacts(undecided, abandoned)
}

func TestARulingThatGivesUpNamesNoSample(t *testing.T) {
	tr := openTrial(t, score)
	wantRefusal(t, tr.Log(givingUp(1, vote.Spot()))[0], pb.Reason_REASON_MALFORMED)
}
