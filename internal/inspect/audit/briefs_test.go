package audit

import (
	"bytes"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// ballotFrom votes on all of a validator's slots in a round, from the same outputs.
func ballotFrom(validator *ledgertest.Host, round uint32, outputs *vote.Outputs) *pb.Ballot {
	var votes []vote.Vote
	for _, place := range validator.Places(round) {
		votes = append(votes, validator.VoteOn(round, place, outputs))
	}
	return validator.BallotOf(round, votes...)
}

// backFake settles an epoch whose one claim has the output of unit 0 in every unit. A validator backs it on all
// its slots of a round, in a ballot that rests on a brief with the given score, and that a keeper logs unseen.
func backFake(t *testing.T, round uint32, briefedScore uint64) (w *world, f *file, burnt uint64, validSlots int) {
	w = newWorld(t, ledger.CombineBLS)
	fake, validator := w.Hosts[faker], w.Hosts[1]
	must(0, w.Post(fake.ClaimCommand(bytes.Repeat(fake.Work(score, 1)[:puzzle.OutputSize], score))).Err)
	w.Seal()
	must(0, fake.Open().Err)
	if round == protocol.SecondRound {
		must(0, w.Call(0).Err)
	}
	_, unitZero := w.Open().Opened(0)
	ballot, brief := ballotFrom(validator, round, unitZero), w.Open().Brief(0, round)
	brief.Score = briefedScore
	ballot.BriefsHash = w.Round(round).BriefsHash(ballot.GetVotes(), func(uint32) vote.Brief { return brief })
	w.Log(validator.BallotCommand(ballot))
	// Keepers find a sample wrong that the validator checks.
	checked := w.Round(round).Checks(w.Round(round).PlaceAt(ballot.GetVotes(), 0).Slot, brief.Listed)
	for keeper := range uint64(2) {
		w.Log(w.Ruling(0, keeper+1, checked))
	}
	e := w.Settle()
	claim := fake.In(e).GetClaim()
	validSlots = bytes.Count(slices.Concat(claim.GetFirstVotes(), claim.GetSecondVotes()), []byte{protocol.SlotValid})
	return w, w.fileOf(e), validator.In(e).GetPayout().GetBurnt(), validSlots
}

func TestAFalseBriefBurnsNothingAndIsReported(t *testing.T) {
	for _, round := range []uint32{protocol.FirstRound, protocol.SecondRound} {
		// Told of a score of 1, an honest validator computes unit 0 for every sample.
		w, f, burnt, validSlots := backFake(t, round, 1)
		if burnt != 0 {
			t.Errorf("in round %d, a false brief burnt %d of an honest validator", round, burnt)
		}
		// Or a cheat could name a false brief, and so back a fake at no risk.
		if validSlots != 0 {
			t.Errorf("in round %d, %d votes that cannot be punished count as valid", round, validSlots)
		}
		expect(t, Options{Network: w.Network}, []*file{f}, "a ballot of validator", "briefs that the record never had")

		w, f, burnt, _ = backFake(t, round, score)
		if burnt == 0 {
			t.Errorf("in round %d, a validator that had the true brief backed a fake and kept its bond", round)
		}
		expect(t, Options{Network: w.Network}, []*file{f})
	}
}

func TestABallotThatACallOvertookBlamesNoKeeper(t *testing.T) {
	w := newWorld(t, ledger.CombineBLS)
	for _, h := range w.Hosts[:3] {
		h.Claim(score, score)
	}
	w.Seal()
	for _, h := range w.Hosts[:3] {
		h.Open()
	}
	w.Call(0)
	ballot := w.Hosts[0].BallotCommand(ballotFrom(w.Hosts[0], protocol.SecondRound, new(vote.Outputs)))
	w.Call(1)
	w.Call(2)
	if err := w.Log(ballot)[0].Err; pb.ReasonOf(err) != pb.Reason_REASON_DRIFTED {
		t.Errorf("the ballot got %v", err)
	}
	expect(t, Options{Network: w.Network}, []*file{w.fileOf(w.Settle())})
}
