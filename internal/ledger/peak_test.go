package ledger_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// halfAway returns a network of four equal hosts, of which two have just missed an epoch.
func halfAway(t *testing.T, rules uint32) *ledgertest.Net {
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{1000}, 4), Rules: rules})
	workAndSettle(t, n, n.Hosts)
	workAndSettle(t, n, n.Hosts[:2])
	return n
}

func workAndSettle(t *testing.T, n *ledgertest.Net, hosts []*ledgertest.Host) {
	for _, h := range hosts {
		accept(t, h.Claim(1000, 1000))
	}
	n.Seal()
	for _, h := range hosts {
		accept(t, h.Open())
	}
	n.Settle()
}

func idleSlotsOf(n *ledgertest.Net) int { return int(n.Open().Summary().GetIdleSlots()) }

func TestMissingWeightIdlesItsShareOfTheSlotsUntilItReturnsOrThePeakIsReset(t *testing.T) {
	equal(t, "under rules 6", idleSlotsOf(halfAway(t, protocol.Version6)), 0)
	n := halfAway(t, protocol.Version)
	equal(t, "with a tenth missing", idleSlotsOf(n), 13)
	workAndSettle(t, n, n.Hosts)
	equal(t, "as it returns", idleSlotsOf(n), 11)

	stalled := orderBy(n, n.Operator, &pb.Order{ResetPeak: new(protocol.MainClass)})
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{ResetPeak: new(protocol.MainClass)})))
	equal(t, "in the epoch of the reset", idleSlotsOf(n), 11)
	workAndSettle(t, n, n.Hosts)
	equal(t, "after it", idleSlotsOf(n), 0)
	wantRefusal(t, n.Post(stalled), conflict)
	wantRefusal(t, n.Post(orderBy(n, n.Operator, &pb.Order{ResetPeak: new("No Class")})), pb.Reason_REASON_MALFORMED)
}

func TestLeasedWeightIsNotMissingButPausedWeightIs(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{1000}, 4)})
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{Leases: []*pb.Lease{{Host: n.Hosts[2].Public(), Epochs: 9}}})))
	workAndSettle(t, n, n.Hosts)
	accept(t, n.Hosts[3].Pause(9))
	workAndSettle(t, n, n.Hosts[:2])
	equal(t, "with a twentieth paused", idleSlotsOf(n), 7)
}

func TestIdleSlotsVoteAndArePaidButCoverNothing(t *testing.T) {
	n := halfAway(t, protocol.Version)
	for range 6 {
		workAndSettle(t, n, n.Hosts[:2])
	}
	claimant := n.Hosts[0]
	accept(t, claimant.Claim(1000, 1000))
	n.Seal()
	n.Stalled = true
	accept(t, claimant.Open())
	for _, h := range n.Hosts {
		accept(t, n.Post(&pb.Command{Kind: &pb.Command_Ballot{Ballot: h.Ballot(h.Draft(protocol.FirstRound, n.Honest))}}))
	}
	cover, round := n.Open().Cover(0, 1), n.Round(protocol.FirstRound)
	equal(t, "the valid votes", cover.Valid, round.Size())
	covering := round.WithoutIdle(slices.Repeat([]byte{protocol.SlotValid}, round.Size()), uint32(idleSlotsOf(n)))
	equal(t, "the uncovered samples", cover.Uncovered, round.CoveredBy(covering, vote.All(), vote.Spot()).Complement())
	equal(t, "most are uncovered", cover.Uncovered.Len() > round.Size()/2, true)

	n.Stalled = false
	record := claimant.In(n.Settle())
	equal(t, "the verdict", record.GetClaim().GetVerdict().GetOutcome(), pb.Outcome_OUTCOME_PASSED)
	equal(t, "the slots done", record.GetPayout().GetSlotsDone(), record.GetPayout().GetSlotsOwed())
}
