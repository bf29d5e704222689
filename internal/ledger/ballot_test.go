package ledger_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

func TestABallotCountsAtTheDeadlineButNotOneTickLater(t *testing.T) {
	tr := openTrial(t, score)
	timely, late := tr.validators[0], tr.validators[1]
	deadline := tr.epoch().Summary().GetDeadline()
	tr.RunTo(deadline - 2000)
	tr.GoTo(deadline)
	wantFates(t, timely.Cast(timely.Draft(first, tr.Honest)), counted)
	tr.Now++
	wantFates(t, late.Cast(tr.ballot(late, first, tr.right())), pb.Fate_FATE_LATE)
	equal(t, "valid slots", tr.claim().GetVerdict().GetValidSlots(), 1)
}

func TestARetryGetsTheSameReceiptEvenAfterTheDeadline(t *testing.T) {
	tr := openTrial(t, score)
	tr.Stalled = true
	v := tr.validators[0]
	cmd := v.BallotCommand(v.Draft(first, tr.Honest))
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
	if r := tr.Open().Preview(v.BallotCommand(v.Draft(first, tr.Honest))); !r.Changes || r.Receipt != nil {
		t.Fatalf("got %+v", r)
	}
	equal(t, "slots voted", tr.epoch().Summary().GetCounts().GetSlotsVoted(), 0)
}

func TestASignedBallotCannotBeReplayedElsewhere(t *testing.T) {
	tr := openTrial(t, score)
	v := tr.validators[0]
	cmd := v.BallotCommand(v.Draft(first, tr.Honest))

	otherRound := proto.CloneOf(cmd)
	otherRound.GetBallot().Round = second
	_, err := ledger.NewVerifier(tr.Network).Verify(otherRound)
	wantRefusal(t, ledger.Result{Err: err}, pb.Reason_REASON_BAD_SIGNATURE)

	other := newTrial(t, ledgertest.Config{Name: "other"})
	playHonestly(t, other.Net, []*ledgertest.Host{other.claimant})
	wantRefusal(t, other.Post(cmd), pb.Reason_REASON_DRIFTED)
	foreign := other.validators[0].Draft(first, other.Honest)
	signed := protocol.Signer{Network: v.Network, Key: other.validators[0].Key}.Ballot(foreign)
	wantRefusal(t, other.Post(&pb.Command{Kind: &pb.Command_Ballot{Ballot: signed}}), pb.Reason_REASON_BAD_SIGNATURE)

	tr.Settle()
	wantRefusal(t, tr.Post(cmd), pb.Reason_REASON_TOO_LATE)
}

func TestUselessBallotsStopReachingTheLog(t *testing.T) {
	tr := openTrial(t, score)
	v, before := tr.validators[0], tr.Open().Index()
	for i := range uint32(100) {
		b := v.BallotOf(first, vote.Vote{Place: committee.Place{Claim: 1 + i}})
		wantFates(t, v.Cast(b), pb.Fate_FATE_NO_SUCH_CLAIM)
	}
	equal(t, "entries", tr.Open().Index()-before, 64)
	wantFates(t, v.Cast(v.Draft(first, tr.Honest)), counted)
}

func TestTheFirstVoteOfASlotStands(t *testing.T) {
	tr := openTrial(t, score)
	inOne, inTwo := tr.validators[0], tr.validators[1]
	results := tr.Log(inOne.BallotCommand(tr.ballot(inOne, first, guessed)), inOne.BallotCommand(tr.ballot(inOne, first, tr.right())))
	wantFates(t, results[0], counted)
	wantFates(t, results[1], pb.Fate_FATE_DUPLICATE)
	wantFates(t, inTwo.Cast(tr.ballot(inTwo, first, tr.right())), counted)
	wantFates(t, inTwo.Cast(tr.ballot(inTwo, first, guessed)), pb.Fate_FATE_DUPLICATE)

	tr.wantMarks(map[*ledgertest.Host]byte{inOne: protocol.SlotInvalid, inTwo: protocol.SlotValid})
	equal(t, "slots voted", tr.epoch().Summary().GetCounts().GetSlotsVoted(), 2)
	equal(t, "noted refusal", inTwo.In(tr.epoch()).GetRefusedVotes()[0].GetFate(), pb.Fate_FATE_DUPLICATE)
}

// wantMarks wants the first committee's record to have these hosts' votes, and no other.
func (tr *trial) wantMarks(marks map[*ledgertest.Host]byte) {
	tr.t.Helper()
	want := make([]byte, committee.Slots)
	for h, mark := range marks {
		want[h.Places(first)[0].Slot] = mark
	}
	if got := tr.claim().GetFirstVotes(); !slices.Equal(got, want) {
		tr.t.Fatalf("votes %v, want %v", got, want)
	}
}

func TestTwoCopiesInOneEntryGetTheSameReceipt(t *testing.T) {
	tr := openTrial(t, score)
	v := tr.validators[0]
	cmd := v.BallotCommand(v.Draft(first, tr.Honest))
	results := tr.Log(cmd, cmd)
	wantFates(t, results[0], counted)
	if results[1].Changes || !proto.Equal(results[0].Receipt, results[1].Receipt) || len(v.In(tr.epoch()).GetRefusedVotes()) > 0 {
		t.Fatalf("got %+v", results)
	}
}

func TestABadVoteIsRefusedAndTheGoodOnesBesideItCount(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{86, 42, 0}})
	playHonestly(t, n, n.Hosts[2:])
	n.Rule()
	votes := n.Hosts[0].Votes(first, n.Honest)
	for _, claim := range []uint32{1, math.MaxUint32 / committee.Slots} {
		votes = append(votes, vote.Vote{Place: committee.Place{Claim: claim, Slot: committee.Slots - 1}})
	}
	fates := append(slices.Repeat([]pb.Fate{counted}, 86), pb.Fate_FATE_NO_SUCH_CLAIM, pb.Fate_FATE_NO_SUCH_CLAIM)
	wantFates(t, n.Hosts[0].Cast(n.Hosts[0].BallotOf(first, votes...)), fates...)
	verdict := n.Hosts[2].In(n.Open()).GetClaim().GetVerdict()
	equal(t, "verdict", verdict.GetOutcome(), passed)
	equal(t, "valid slots", verdict.GetValidSlots(), 86)
}

func TestAnEpochWithNoClaimsRefusesEveryVote(t *testing.T) {
	n := smallNet(t)
	n.Seal()
	for _, round := range []uint32{first, second} {
		wantFates(t, n.Hosts[0].Cast(n.Hosts[0].BallotOf(round, vote.Vote{})), pb.Fate_FATE_NO_SUCH_CLAIM)
	}
}

func TestAVoteFromOutsideTheCommitteeNeverCounts(t *testing.T) {
	tr := openTrial(t, score)
	v, othersSlot := tr.validators[0], tr.validators[1].Places(first)[0]
	wantFates(t, v.Cast(v.BallotOf(first, v.VoteOn(first, othersSlot, tr.right()))), pb.Fate_FATE_NOT_IN_COMMITTEE)
	wantRefusal(t, tr.claimant.Cast(v.Draft(first, tr.Honest)), pb.Reason_REASON_NOT_FOUND)
	equal(t, "slots voted", tr.epoch().Summary().GetCounts().GetSlotsVoted(), 0)
}

func TestATagCopiedFromAnotherValidatorIsInvalid(t *testing.T) {
	tr := openTrial(t, score)
	v, other := tr.validators[0], tr.validators[1]
	wantFates(t, v.Cast(v.BallotOf(first, other.VoteOn(first, v.Places(first)[0], tr.right()))), counted)
	tr.wantMarks(map[*ledgertest.Host]byte{v: protocol.SlotInvalid})
}

func TestAMisshapenBallotIsRefusedWhole(t *testing.T) {
	tr := openTrial(t, score)
	v := tr.validators[0]
	for name, c := range map[string]struct {
		spoil  func(*pb.Ballot)
		reason pb.Reason
	}{
		"empty":          {func(b *pb.Ballot) { b.Votes = nil }, pb.Reason_REASON_MALFORMED},
		"part of a vote": {func(b *pb.Ballot) { b.Votes = append(b.Votes, 0) }, pb.Reason_REASON_MALFORMED},
		"a slot twice":   {func(b *pb.Ballot) { b.Votes = slices.Repeat(b.Votes, 2) }, pb.Reason_REASON_MALFORMED},
		"out of order":   {func(b *pb.Ballot) { b.Votes = append(slices.Repeat([]byte{1}, vote.Size), b.Votes...) }, pb.Reason_REASON_MALFORMED},
		"no hash":        {func(b *pb.Ballot) { b.BriefsHash = nil }, pb.Reason_REASON_MALFORMED},
		"of rules 1":     {func(b *pb.Ballot) { b.Checks = []uint32{0} }, pb.Reason_REASON_OUTDATED},
		"of rules 2":     {func(b *pb.Ballot) { b.Votes, b.Claims, b.Choices = nil, []uint64{0}, []uint64{0} }, pb.Reason_REASON_OUTDATED},
		"round 0":        {func(b *pb.Ballot) { b.Round = 0 }, pb.Reason_REASON_MALFORMED},
		"round 3":        {func(b *pb.Ballot) { b.Round = 3 }, pb.Reason_REASON_MALFORMED},
		"too long":       {func(b *pb.Ballot) { b.Votes = make([]byte, (protocol.MaxVotes+1)*vote.Size) }, pb.Reason_REASON_LIMIT},
		"next epoch":     {func(b *pb.Ballot) { b.Epoch++ }, pb.Reason_REASON_TOO_EARLY},
		"another seal":   {func(b *pb.Ballot) { b.SealId = nil }, pb.Reason_REASON_DRIFTED},
		"another seat":   {func(b *pb.Ballot) { b.Seat.Offset++ }, pb.Reason_REASON_DRIFTED},
	} {
		t.Run(name, func(t *testing.T) {
			b := v.Draft(first, tr.Honest)
			c.spoil(b)
			wantRefusal(t, v.Cast(b), c.reason)
			wantRefusal(t, tr.Log(v.BallotCommand(b))[0], c.reason)
		})
	}
}

func TestADamagedBriefChangesNoTallyAndCostsNothing(t *testing.T) {
	tr := openTrial(t, score)
	v := tr.validators[0]
	damaged := tr.ballot(v, first, guessed)
	damaged.BriefsHash[31]++
	wantRefusal(t, v.Cast(damaged), pb.Reason_REASON_DRIFTED)
	wantRefusal(t, tr.Log(v.BallotCommand(damaged))[0], pb.Reason_REASON_DRIFTED)
	wantFates(t, v.Cast(tr.ballot(v, first, nil)), pb.Fate_FATE_DAMAGED_BRIEF)
	tr.cast(tr.validators[:1], first, tr.right())
	tr.Settle()
	tr.wantOffence(noOffence, v)
	tr.wantSlots(1, 1, v)
}

func TestVotesBeforeTheOpeningAreMarkedWhenItComes(t *testing.T) {
	tr := sealedTrial(t, score)
	honest, lazy := tr.validators[0], tr.validators[1]
	tr.cast(tr.validators[:1], first, tr.right())
	tr.cast(tr.validators[1:2], first, guessed)
	tr.wantMarks(map[*ledgertest.Host]byte{honest: protocol.SlotEarly, lazy: protocol.SlotEarly})
	equal(t, "slots voted", tr.epoch().Summary().GetCounts().GetSlotsVoted(), 0)
	wantFates(t, lazy.Cast(tr.ballot(lazy, first, tr.right())), pb.Fate_FATE_DUPLICATE)

	midpoint := tr.epoch().Summary().GetMidpoint()
	tr.RunTo(midpoint - 2000)
	tr.GoTo(midpoint)
	accept(t, tr.claimant.Open())
	tr.wantMarks(map[*ledgertest.Host]byte{honest: protocol.SlotValid, lazy: protocol.SlotInvalid})
	equal(t, "slots voted", tr.epoch().Summary().GetCounts().GetSlotsVoted(), 2)
	tr.Settle()
	tr.wantSlots(1, 1, honest)
	tr.wantSlots(1, 0, lazy)
}

func TestEarlyVotesAreVoidIfTheOpeningMissesTheMidpoint(t *testing.T) {
	tr := sealedTrial(t, score)
	last := tr.validators[committee.Slots-1]
	tr.cast(tr.validators[:committee.Slots-1], first, tr.right())
	tr.pastMidpoint()
	accept(t, tr.claimant.Open())
	wantFates(t, last.Cast(tr.ballot(last, first, tr.right())), pb.Fate_FATE_NOT_CALLED)
	equal(t, "uncovered", tr.uncovered(), vote.All())
	equal(t, "unmarked votes", bytes.Count(tr.claim().GetFirstVotes(), []byte{protocol.SlotEarly}), committee.Slots-1)
	tr.Settle()
	tr.wantFacts(undecided, upheld)
	tr.wantSlots(0, 0, tr.validators...)
}

func TestAnEntrysBallotsRunAfterItsOtherCommands(t *testing.T) {
	tr := sealedTrial(t, 0)
	accept(t, tr.claimant.Open())
	v := tr.validators[0]
	tr.Log(tr.Ruling(0, 1, vote.Spot()))
	results := tr.Log(v.BallotCommand(tr.ballot(v, first, nil)), tr.Ruling(0, 2, vote.Spot()))
	wantFates(t, results[0], counted)
}

// Once the record has no room for a validator's refused votes, a ballot of nothing but duplicates is answered unlogged.
func TestARetryThatRacesItsBallotNeverGetsAnotherReceipt(t *testing.T) {
	testmode.Full(t)
	for range 20 {
		tr := openTrial(t, score)
		v := tr.validators[0]
		for claim := range uint32(64) {
			v.Cast(v.BallotOf(first, vote.Vote{Place: committee.Place{Claim: 1 + claim}}))
		}
		var ballots []*pb.Command
		for _, one := range v.Votes(first, tr.Honest) {
			ballots = append(ballots, v.BallotCommand(v.BallotOf(first, one)))
		}
		last, view, started, answer := len(ballots)-1, tr.View(), make(chan struct{}), make(chan ledger.Result)
		go func() {
			r := view.Preview(ballots[last])
			close(started)
			for r.Changes {
				r = view.Preview(ballots[last])
			}
			answer <- r
		}()
		<-started
		logged := tr.Log(ballots...)[last]
		if retried := <-answer; !proto.Equal(retried.Receipt, logged.Receipt) {
			t.Fatalf("the ballot got {%v}, and its retry %+v", logged.Receipt, retried)
		}
	}
}
