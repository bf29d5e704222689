package explain_test

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

func TestVotesOnACommitteeThatNeverSatAreVoid(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score, score}})
	validator, unopened, silent := n.Hosts[0], n.Hosts[1], n.Hosts[2]
	validator.Claim(score, score)
	unopened.Claim(score, score)
	n.Seal()
	validator.Open()
	n.RuleOn(vote.Spot())
	n.Vote(n.Hosts[:2], protocol.FirstRound, n.Honest)
	wantSaid(t, n.Open(), validator, "sat on 1 committee, and its vote counted on 1", "will count only if")
	n.RunTo(n.Open().Summary().GetMidpoint() + 1)
	wantSaid(t, n.Open(), unopened, "It can open them until it is abandoned")
	e := n.Settle()
	wantSaid(t, e, validator, "sat on 1 committee, and its vote counted on 1", "is void and was not owed")
	if said := story(t, e, silent); strings.Count(said, "it did not vote") != 1 {
		t.Errorf("one committee sat, and it says:\n%s", said)
	}
}

func TestSlotsThatAreNotOwedAreSaidToCostNothing(t *testing.T) {
	const weight, deadline = 1000, 1 << 30
	all := func(v byte, slots int) []byte { return bytes.Repeat([]byte{v}, slots) }
	abandoned := func(basis pb.Basis) *pb.Fact { return &pb.Fact{Outcome: pb.Outcome_OUTCOME_ABANDONED, Basis: basis} }
	for name, c := range map[string]struct {
		edit       func(*pb.Epoch, *pb.HostRecord)
		said, lies string
	}{
		"spoilt": {func(_ *pb.Epoch, h *pb.HostRecord) {
			h.Claim.Resolution = abandoned(pb.Basis_BASIS_FAILED_UNIT)
		}, "neither owed nor paid", "would have earned"},
		"given up": {func(_ *pb.Epoch, h *pb.HostRecord) {
			h.Claim.Resolution = abandoned(pb.Basis_BASIS_RULING)
		}, "Its time ran out with no cover", "cannot be accepted until"},
		"excused": {func(e *pb.Epoch, _ *pb.HostRecord) { e.DutiesExcused = true }, "its slot is excused", "is not paid"},
		"called late": {func(e *pb.Epoch, h *pb.HostRecord) {
			e.Counts.Called, h.Claim.CalledAt, h.Claim.Listed = 1, deadline, vote.All().Append(nil)
			h.Claim.FirstVotes, h.Claim.SecondVotes = nil, all(protocol.SlotInvalid, protocol.CommitteeSize(e, protocol.SecondRound))
		}, "called too late for its slots to be owed", "is not paid"},
		"voted before an upgrade": {func(e *pb.Epoch, h *pb.HostRecord) {
			e.InheritedVotes, h.Claim.FirstVotes, h.Claim.RuledFalse = true, all(protocol.SlotValid, 128), true
		}, "no vote is an offence", "this vote is an offence"},
		"forfeit after an upgrade": {func(e *pb.Epoch, h *pb.HostRecord) {
			e.InheritedVotes, h.Claim.RuledFalse, h.Payout.Offence = true, true, pb.Offence_OFFENCE_BAD_CLAIM
			h.Claim.Verdict.Outcome = pb.Outcome_OUTCOME_PASSED
		}, "accepted and then ruled false", "was not accepted"},
	} {
		epoch := &pb.Epoch{
			Rules: protocol.Version3, Params: ledgertest.Params(), Deadline: deadline,
			Seal: &pb.Seal{Id: make([]byte, 32), Claims: 1, TotalWeight: weight}, Counts: new(pb.Counts),
		}
		host := &pb.HostRecord{Seat: &pb.Seat{Weight: weight}, Payout: &pb.Payout{Weight: weight}, Claim: &pb.ClaimRecord{
			Score: score, OpenedAt: 1, FirstVotes: all(protocol.SlotInvalid, 128), Verdict: &pb.Fact{Outcome: pb.Outcome_OUTCOME_UNDECIDED},
		}}
		c.edit(epoch, host)
		duties, err := explain.Duties(epoch, host, func([]uint32) iter.Seq2[*pb.HostRecord, error] {
			return func(yield func(*pb.HostRecord, error) bool) { yield(host, nil) }
		})
		said := strings.Join(slices.Concat(explain.Claim(epoch, host, nil, nil), duties, explain.Settlement(epoch, host)), "\n")
		if err != nil || !strings.Contains(said, c.said) || strings.Contains(said, c.lies) {
			t.Errorf("%s: want %q and not %q (%v) in:\n%s", name, c.said, c.lies, err, said)
		}
	}
}
