package ledger_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestADisputeEndsAfterItsLastFreeKeeperLeaves(t *testing.T) {
	tr := sealedTrial(t, 0)
	accept(t, tr.claimant.Open())
	tr.Log(&pb.Command{Kind: &pb.Command_Ruling{Ruling: tr.Rerun(tr.Tasks[0]).Run(1)}})
	accept(t, changeRoster(tr.Net, func(k *pb.Keeper) bool { return k.GetId() == 1 }))
	tr.Settle()
	tr.want(undecided, rejected)
}

func TestOneOfTwoKeepersCannotOverruleTheOthersFinding(t *testing.T) {
	tr := paddedTrial(t)
	accept(t, changeRoster(tr.Net, func(k *pb.Keeper) bool { return k.GetId() <= 2 }))
	finding := tr.Rerun(ledger.Task{Epoch: 1, Scope: pb.Scope_SCOPE_ALL}).Run(1)
	mistake := &pb.Ruling{Epoch: 1, Keeper: 2, Scope: pb.Scope_SCOPE_SAMPLE, Sample: finding.GetSample()}
	tr.Log(&pb.Command{Kind: &pb.Command_Ruling{Ruling: finding}}, &pb.Command{Kind: &pb.Command_Ruling{Ruling: mistake}})
	tr.Vote(tr.validators, first, valid)
	tr.Settle()
	tr.want(undecided, rejected)
}

func TestLapsedKeysCannotOutbidValidatorsForTheirPlaces(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, 7), Tune: func(p *pb.Params) { p.MaxClaims = 4 }})
	validators, lapsed := n.Hosts[:4], n.Hosts[4:]
	for _, h := range lapsed {
		accept(t, h.Leave())
	}
	playHonestly(t, n, validators)
	n.Settle()

	// The first validator is the attacker's, and would be left with all the weight.
	accept(t, validators[0].Claim(score+1, score+1))
	for _, h := range lapsed {
		accept(t, h.Claim(score+1, 0))
	}
	for _, h := range validators[1:] {
		accept(t, h.Claim(score, score))
	}
	n.Seal()
	for _, h := range validators {
		accept(t, h.Open())
	}
	n.Settle()
	equal(t, "validators", n.Open().Table().Len(), len(validators))
}

// Keys that fall silent keep part of their weight, and so stay known.
func TestSilentKeysCannotOutbidValidatorsForTheirPlaces(t *testing.T) {
	const places = 4
	config := ledgertest.Config{Weights: slices.Repeat([]uint64{score}, 7)}
	config.Tune = func(p *pb.Params) { p.MaxClaims = places }
	n := ledgertest.New(t, config)
	validators, silent := n.Hosts[:places], n.Hosts[places:]
	playHonestly(t, n, validators)
	n.Settle()

	for _, h := range silent {
		accept(t, h.Claim(score+1, 0))
	}
	for _, h := range validators {
		accept(t, h.Claim(score, score))
	}
	n.Seal()
	equal(t, "keys with weight", n.Open().Table().Len(), len(n.Hosts))
	for _, h := range validators {
		accept(t, h.Open())
	}
}

func TestDustCannotShutOutALargerNewcomer(t *testing.T) {
	const places = 16
	n := ledgertest.New(t, ledgertest.Config{Weights: append(slices.Repeat([]uint64{score}, places), 0), Tune: func(p *pb.Params) { p.MaxClaims = places }})
	newcomer := n.Hosts[places]
	accept(t, newcomer.Claim(score+1, score+1))
	for _, h := range n.Hosts[:places] {
		accept(t, h.Claim(score, score))
	}
	n.Seal()
	accept(t, newcomer.Open())
	equal(t, "known hosts' claims", n.Open().Summary().GetSeal().GetKnownClaims(), places-1)
}

func TestOneGoodVoteDoesNotCarryABallotOfJunkIntoTheLog(t *testing.T) {
	const claims = 50
	n := ledgertest.New(t, ledgertest.Config{Weights: append(make([]uint64, claims), 1)})
	voter := n.Hosts[claims]
	playHonestly(t, n, n.Hosts[:claims])
	var logged int
	for claim := range uint32(claims) {
		good := func(b *protocol.Brief) (uint64, bool) { return protocol.ChoiceValid, b.Claim() == claim }
		b := voter.BallotOf(first, slices.Repeat(voter.Votes(first, good), protocol.MaxVotes)...)
		if r := voter.Cast(b); r.Changes {
			logged += protocol.MaxVotes
		} else {
			wantRefusal(t, r, pb.Reason_REASON_LIMIT)
			wantFates(t, voter.Cast(voter.Draft(first, good)), counted)
		}
	}
	equal(t, "votes in logged ballots of junk", logged, 2*protocol.MaxVotes)
}

func TestVotesOnFakesDoNotHideACartelsSilence(t *testing.T) {
	const fakes = 10
	n := ledgertest.New(t, ledgertest.Config{Weights: append([]uint64{51, 49}, make([]uint64, fakes)...)})
	for _, h := range n.Hosts[2:] {
		accept(t, h.Claim(score, 0))
	}
	playHonestly(t, n, n.Hosts[:1])
	for _, h := range n.Hosts[2:] {
		accept(t, h.Open())
	}
	n.Vote(n.Hosts[:1], first, n.Honest)
	n.Vote(n.Hosts[1:2], first, func(b *protocol.Brief) (uint64, bool) { return protocol.ChoiceValid, b.Claim() > 0 })
	counts := n.Settle().Summary().GetCounts()
	if 10*counts.GetSlotsVoted() < 9*counts.GetSlots() || counts.GetUpheld() != 1 || counts.GetCalled() != 0 {
		t.Fatalf("want a turnout of over 90%%, and yet no second committee: {%v}", counts)
	}
}
