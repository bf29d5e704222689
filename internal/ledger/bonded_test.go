package ledger_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

func TestUnderAModuleOnlyTheFirstTwoSamplesBurnBonds(t *testing.T) {
	testmode.Full(t)
	for _, c := range []struct {
		module []byte
		wrong  int
		burns  bool
	}{{wasmtest.Mix(), 1, true}, {wasmtest.Mix(), 2, false}, {nil, 2, true}} {
		n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, 16), Module: c.module})
		for _, h := range n.Hosts {
			accept(t, h.Claim(score, score))
		}
		n.Seal()
		claimant, validators := n.Hosts[0], n.Hosts[1:]
		claim := claimant.In(n.Open()).GetClaim().GetIndex()
		checksIt := func(p committee.Place) bool {
			return p.Claim == claim && n.Round(protocol.FirstRound).Checks(p.Slot, vote.All()).Has(c.wrong)
		}
		backs := map[string]bool{}
		for _, h := range validators {
			accept(t, h.Open())
			if slices.ContainsFunc(h.Places(protocol.FirstRound), checksIt) {
				backs[h.Name] = true
			}
		}
		opening := claimant.OpeningCommand()
		opening.GetOpening().Outputs[c.wrong*puzzle.ShortSize]++
		n.Unsigned = true
		accept(t, n.Log(opening)[0])
		n.Vote(validators, protocol.FirstRound, n.Colluding)
		n.Log(n.Ruling(claim, 1, vote.Only(c.wrong)))
		settled := n.Settle()

		forgives := settled.Summary().GetVersion() >= protocol.Version7
		own := claimant.In(settled).GetPayout()
		equal(t, "the claim is paid", own.GetPace() > 0, false)
		equal(t, "its bond burns", own.GetBurnt() > 0, c.burns)
		equal(t, "its host keeps a weight", own.GetNextWeight() > 0, !c.burns)
		equal(t, "it pays as if unopened", own.GetFee() == protocol.UnopenedFee(settled.Summary().GetParams(), score), !c.burns)
		equal(t, "some back it and some do not", len(backs) > 0 && len(backs) < len(validators), true)
		for _, h := range validators {
			p, punished := h.In(settled).GetPayout(), backs[h.Name] && c.burns
			equal(t, "a validator has an offence", p.GetOffence() == pb.Offence_OFFENCE_BACKED_FALSE_CLAIM, punished)
			equal(t, "it keeps its bond and weight", p.GetBurnt() == 0 && p.GetNextWeight() == score, !punished)
			equal(t, "it has wrong votes", p.GetWrongVotes() > 0, backs[h.Name] && !c.burns)
			equal(t, "it loses just a fifth", p.GetReward() > 0 && p.GetReward() == p.GetEarned()*4/5, backs[h.Name] && !c.burns && !forgives)
			equal(t, "it is forgiven", p.GetForgiven(), backs[h.Name] && !c.burns && forgives)
		}
	}
}

// sealModuleEpoch has all hosts claim, and all but one open.
func sealModuleEpoch(t *testing.T, n *ledgertest.Net, unopened *ledgertest.Host) {
	t.Helper()
	for _, h := range n.Hosts {
		accept(t, h.Claim(score, score))
	}
	n.Seal()
	for _, h := range n.Hosts {
		if h != unopened {
			accept(t, h.Open())
		}
	}
}

func TestVotesCoverAModulesBondedSamplesAndKeepersTwoOthers(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	for rules, spot := range map[uint32]vote.Samples{protocol.Version6: span(0, 1), protocol.Version7: span(64, 65)} {
		n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, 2), Module: wasmtest.Mix(), Rules: rules})
		sealModuleEpoch(t, n, nil)
		n.Now++
		n.Call(0)
		equal(t, "the listed samples", n.Open().Brief(0, protocol.SecondRound).Listed, spot.Complement())
		n.Vote(n.Hosts, protocol.SecondRound, n.Honest)
		equal(t, "what the second committee leaves", n.Open().Cover(0, 1).Uncovered, spot)
		n.Vote(n.Hosts, protocol.FirstRound, n.Honest)
		equal(t, "what the first committee leaves", n.Open().Cover(1, 1).Uncovered, spot)
		n.RuleOn(spot)
		equal(t, "the claims that are accepted", n.Hosts[1].In(n.Settle()).GetPayout().GetPace(), score)
	}
}

func TestOnlyAValidatorsFirstWrongVotesAreForgiven(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	const wrong = 64
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1, 1, score}, Module: wasmtest.Mix()})
	n.Unsigned = true
	for i, forgiven := range []bool{true, false} {
		sealModuleEpoch(t, n, n.Hosts[i])
		opening := n.Hosts[i].OpeningCommand()
		opening.GetOpening().Outputs[wrong*puzzle.ShortSize]++
		accept(t, n.Log(opening)[0])
		n.Vote(n.Hosts, protocol.FirstRound, n.Colluding)
		p := n.Hosts[2].In(n.Settle()).GetPayout()
		equal(t, "it has wrong votes", p.GetWrongVotes() > 0, true)
		equal(t, "its slots count", p.GetSlotsDone() > 0, forgiven)
		equal(t, "it is forgiven", p.GetForgiven(), forgiven)
	}
	later := func(epochs uint64) *pb.Epoch { return &pb.Epoch{Version: protocol.Version7, Number: 2 + epochs} }
	equal(t, "1,000 epochs later", protocol.ForgivesWrongVotes(later(1000), 2), false)
	equal(t, "1,001 epochs later", protocol.ForgivesWrongVotes(later(1001), 2), true)
}
