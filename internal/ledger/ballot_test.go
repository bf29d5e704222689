package ledger_test

import (
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// with returns a ballot with one more vote. Like the others, it rests on the record's brief, if there is one.
func with(n *ledgertest.Net, b *pb.Ballot, claim, choice uint64) *pb.Ballot {
	b = proto.CloneOf(b)
	b.Claims, b.Choices = append(b.Claims, claim), append(b.Choices, choice)
	b.BriefsHash = protocol.BriefsHash(len(b.GetClaims()), func(vote int) (hash protocol.BriefHash) {
		if position, ok := n.Open().Claimant(uint32(b.GetClaims()[vote])); ok && b.GetClaims()[vote] < protocol.MaxClaims {
			copy(hash[:], n.Open().Host(position).GetClaim().GetBriefHash())
		}
		return hash
	})
	return b
}

func TestTheFirstVoteStandsAndItsSlotsCountOnce(t *testing.T) {
	tr := openTrial(t, score)
	inOne, inTwo := tr.validators[0], tr.validators[1]
	wantFates(t, inOne.Cast(with(tr.Net, inOne.Draft(first, valid), 0, protocol.Accuse(0))), counted, pb.Fate_FATE_DUPLICATE)
	contradiction := inTwo.Draft(first, invalid)
	wantFates(t, inTwo.Cast(inTwo.Draft(first, valid)), counted)
	wantFates(t, inTwo.Cast(contradiction), pb.Fate_FATE_DUPLICATE)

	votes := slices.DeleteFunc(tr.claim().GetFirstVotes(), func(v byte) bool { return v == protocol.SlotSilent })
	equal(t, "votes", string(votes), string([]byte{protocol.SlotValid, protocol.SlotValid}))
	equal(t, "noted refusal", inTwo.In(tr.epoch).GetRefusedVotes()[0].GetFate(), pb.Fate_FATE_DUPLICATE)
}

func TestABadVoteIsRefusedAndTheGoodOnesBesideItCount(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{86, 42, 0}})
	playHonestly(t, n, n.Hosts[2:])
	n.Rule()
	ballot := with(n, with(n, n.Hosts[0].Draft(first, valid), 1, 0), math.MaxUint64, 0)
	wantFates(t, n.Hosts[0].Cast(ballot), counted, pb.Fate_FATE_NO_SUCH_CLAIM, pb.Fate_FATE_NO_SUCH_CLAIM)
	verdict := n.Hosts[2].In(n.Open()).GetClaim().GetVerdict()
	equal(t, "verdict", verdict.GetOutcome(), passed)
	equal(t, "valid slots", verdict.GetValidSlots(), 86)
}

func TestAClaimIndexPastTheEndIsRefused(t *testing.T) {
	tr := openTrial(t, score)
	v, count := tr.validators[0], tr.epoch.Summary().GetSeal().GetClaims()
	// Cut to 32 bits, 2^32 would be the one real claim.
	for _, index := range []uint64{uint64(count), 1 << 32, math.MaxUint64} {
		ballot := v.Draft(first, valid)
		ballot.Claims[0] = index
		wantFates(t, v.Cast(ballot), pb.Fate_FATE_NO_SUCH_CLAIM)
	}
	for _, index := range []uint32{count, math.MaxUint32} {
		_, _, _, err := tr.epoch.Briefs(first, v.Public(), []uint32{index})
		equal(t, "refusal of a brief", pb.ReasonOf(err), pb.Reason_REASON_MALFORMED)
		_, err = tr.epoch.Outputs(index)
		equal(t, "refusal of outputs", pb.ReasonOf(err), pb.Reason_REASON_NOT_FOUND)
	}
	wantFates(t, v.Cast(v.Draft(first, valid)), counted)
}

func TestASampleIndexPastTheEndIsRefused(t *testing.T) {
	tr := openTrial(t, 0)
	v := tr.validators[0]
	for _, choice := range []uint64{protocol.Accuse(puzzle.Samples), protocol.SlotValid, 256, math.MaxUint64} {
		wantFates(t, v.Cast(v.Draft(first, ledgertest.Always(choice))), pb.Fate_FATE_NO_SUCH_SAMPLE)
	}
	wantFates(t, v.Cast(v.Draft(first, ledgertest.Always(protocol.Accuse(puzzle.Samples-1)))), counted)
}

func TestAVoteFromOutsideTheCommitteeNeverCounts(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1 << 40, 1, 0}})
	playHonestly(t, n, n.Hosts[2:])
	ballot := n.Hosts[0].Draft(first, valid)
	wantRefusal(t, n.Hosts[2].Cast(ballot), pb.Reason_REASON_NOT_FOUND)
	ballot.Seat = n.Standing(n.Hosts[1].Public()).GetSeat()
	wantFates(t, n.Hosts[1].Cast(ballot), pb.Fate_FATE_NOT_IN_COMMITTEE)
	equal(t, "slots voted", n.Open().Summary().GetCounts().GetSlotsVoted(), 0)
}

func TestABallotCountsAtTheDeadlineButNotOneTickLater(t *testing.T) {
	tr := openTrial(t, score)
	timely, late := tr.validators[0], tr.validators[1]
	deadline := tr.epoch.Summary().GetDeadline()
	tr.RunTo(deadline - 2000)
	tr.Now = deadline
	wantFates(t, timely.Cast(timely.Draft(first, valid)), counted)
	tr.Now++
	wantFates(t, late.Cast(late.Draft(first, valid)), pb.Fate_FATE_LATE)
	equal(t, "valid slots", tr.claim().GetVerdict().GetValidSlots(), 1)
}

func TestARetryGetsTheSameReceiptEvenAfterTheDeadline(t *testing.T) {
	tr := openTrial(t, score)
	tr.Stalled = true
	v := tr.validators[0]
	cmd := v.BallotCommand(v.Draft(first, valid))
	receipt := tr.Post(cmd).Receipt
	tr.pastDeadline()
	for _, again := range append(tr.Log(cmd), tr.Post(cmd)) {
		if again.Changes || !proto.Equal(again.Receipt, receipt) || receipt.GetIndex() == 0 {
			t.Fatalf("first receipt {%v}, then %+v", receipt, again)
		}
	}
}

func TestPreviewGivesNoReceiptForAVoteThatIsNotLogged(t *testing.T) {
	tr := openTrial(t, score)
	v := tr.validators[0]
	if r := tr.Preview(v.BallotCommand(v.Draft(first, valid))); !r.Changes || r.Receipt != nil {
		t.Fatalf("got %+v", r)
	}
	equal(t, "slots voted", tr.epoch.Summary().GetCounts().GetSlotsVoted(), 0)
}

func TestASignedBallotCannotBeReplayedElsewhere(t *testing.T) {
	tr := openTrial(t, score)
	v := tr.validators[0]
	cmd := v.BallotCommand(v.Draft(first, valid))

	otherRound := proto.CloneOf(cmd)
	otherRound.GetBallot().Round = second
	wantRefusal(t, tr.Post(otherRound), pb.Reason_REASON_BAD_SIGNATURE)

	other := newTrial(t, ledgertest.Config{Name: "other"})
	playHonestly(t, other.Net, []*ledgertest.Host{other.claimant})
	wantRefusal(t, other.Post(cmd), pb.Reason_REASON_DRIFTED)
	foreign := other.validators[0].Draft(first, valid)
	wantRefusal(t, other.Post(v.BallotCommand(foreign)), pb.Reason_REASON_BAD_SIGNATURE)

	tr.Settle()
	wantRefusal(t, tr.Post(cmd), pb.Reason_REASON_TOO_LATE)
}

func TestAMisshapenBallotIsRefusedWhole(t *testing.T) {
	tr := openTrial(t, score)
	v := tr.validators[0]
	for name, c := range map[string]struct {
		spoil  func(*pb.Ballot)
		reason pb.Reason
	}{
		"empty":        {func(b *pb.Ballot) { b.Claims, b.Choices = nil, nil }, pb.Reason_REASON_MALFORMED},
		"extra choice": {func(b *pb.Ballot) { b.Choices = append(b.Choices, 0) }, pb.Reason_REASON_MALFORMED},
		"no hash":      {func(b *pb.Ballot) { b.BriefsHash = nil }, pb.Reason_REASON_MALFORMED},
		"of rules 1":   {func(b *pb.Ballot) { b.Checks = []uint32{0} }, pb.Reason_REASON_OUTDATED},
		"round 3":      {func(b *pb.Ballot) { b.Round = 3 }, pb.Reason_REASON_MALFORMED},
		"too long":     {func(b *pb.Ballot) { b.Claims = make([]uint64, protocol.MaxVotes+1) }, pb.Reason_REASON_LIMIT},
		"next epoch":   {func(b *pb.Ballot) { b.Epoch++ }, pb.Reason_REASON_TOO_EARLY},
	} {
		t.Run(name, func(t *testing.T) {
			b := v.Draft(first, valid)
			c.spoil(b)
			wantRefusal(t, v.Cast(b), c.reason)
		})
	}
}

func TestADriftedSeatOrDamagedBriefIsRefusedWithoutPenalty(t *testing.T) {
	tr := openTrial(t, score)
	v := tr.validators[0]
	drifted, damaged := v.Draft(first, invalid), v.Draft(first, invalid)
	drifted.Seat.Offset++
	damaged.BriefsHash[31]++
	wantRefusal(t, v.Cast(drifted), pb.Reason_REASON_DRIFTED)
	wantFates(t, v.Cast(damaged), pb.Fate_FATE_DAMAGED_BRIEF)
	wantFates(t, v.Cast(v.Draft(first, valid)), counted)
	tr.Settle()
	tr.wantOffence(pb.Offence_OFFENCE_UNSPECIFIED, v)
}

func TestUselessBallotsStopReachingTheLog(t *testing.T) {
	tr := openTrial(t, score)
	v, before := tr.validators[0], tr.Index()
	for i := range uint64(100) {
		b := v.Draft(first, valid)
		b.Claims[0] = 1 + i
		wantFates(t, v.Cast(b), pb.Fate_FATE_NO_SUCH_CLAIM)
	}
	equal(t, "entries", tr.Index()-before, 64)
	wantFates(t, v.Cast(v.Draft(first, valid)), counted)
}
