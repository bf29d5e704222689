package ledger_test

import (
	"cmp"
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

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
	var junk []vote.Vote
	for i := range uint32(protocol.MaxVotes - 1) {
		junk = append(junk, vote.Vote{Place: committee.Place{Claim: claims + i}})
	}
	var logged int
	for _, good := range voter.Votes(first, n.Honest)[:claims] {
		if r := voter.Cast(voter.BallotOf(first, append([]vote.Vote{good}, junk...)...)); r.Changes {
			logged += protocol.MaxVotes
		} else {
			wantRefusal(t, r, pb.Reason_REASON_LIMIT)
			wantFates(t, voter.Cast(voter.BallotOf(first, good)), counted)
		}
	}
	equal(t, "votes in logged ballots of junk", logged, 2*protocol.MaxVotes)
}

func TestVotesOnUnopenedClaimsAreJunkOnlyOnceEachSlotIsCast(t *testing.T) {
	const opened, unopened = 4, 3 * protocol.MaxVotes / committee.Slots
	weights := slices.Repeat([]uint64{512}, opened+unopened)
	n := ledgertest.New(t, ledgertest.Config{Weights: append(weights, 1<<22)})
	voter := n.Hosts[len(weights)]
	for _, h := range n.Hosts[:len(weights)] {
		accept(t, h.Claim(512, 512))
	}
	n.Seal()
	for _, h := range n.Hosts[:opened] {
		accept(t, h.Open())
	}
	n.RunTo(n.Open().Summary().GetMidpoint() + 1)
	var owed, needless []vote.Vote
	for _, p := range voter.Places(first) {
		if n.Open().Need(p.Claim, first) == court.NeedNothing {
			needless = append(needless, vote.Vote{Place: p})
		} else {
			owed = append(owed, voter.VoteOn(first, p, n.Right(p.Claim)))
		}
	}
	cast := func(junk []vote.Vote) ledger.Result {
		votes := append(slices.Clone(junk), owed[0])
		owed = owed[1:]
		slices.SortStableFunc(votes, func(a, b vote.Vote) int { return cmp.Compare(a.Claim, b.Claim) })
		return voter.Cast(voter.BallotOf(first, votes...))
	}
	for part := range slices.Chunk(needless, protocol.MaxVotes/2) {
		accept(t, cast(part))
	}
	again := needless[:protocol.MaxVotes-1]
	accept(t, cast(again))
	accept(t, cast(again))
	wantRefusal(t, cast(again), pb.Reason_REASON_LIMIT)
}
