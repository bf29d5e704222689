package ledger_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// A keeper previews all of a key's ballots that are under way before the first is applied. Each that changes nothing costs its ration.
func TestKnownIssueUselessBallotsThatComeTogetherAreAllLogged(t *testing.T) {
	const underWay = 16
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000, 1}})
	playHonestly(t, n, n.Hosts[:1])
	light := n.Hosts[1]
	var admitted []*pb.Command
	for i := range uint32(underWay) {
		var junk []vote.Vote
		for j := range uint32(protocol.MaxVotes) {
			junk = append(junk, vote.Vote{Place: committee.Place{Claim: 1 + i + j}})
		}
		command := light.BallotCommand(light.BallotOf(first, junk...))
		if n.Open().Preview(command).Changes {
			admitted = append(admitted, command)
		}
	}
	useless := 0
	for _, result := range n.Log(admitted...) {
		if !result.Changes {
			useless++
		}
	}
	knownbug.Want(t, useless == 0, "%d of %d ballots were logged, of which %d changed nothing", len(admitted), underWay, useless)
}

func TestKnownIssueAResetOfThePeakMissesABanOfItsEpoch(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{1000}, 2)})
	workAndSettle(t, n, n.Hosts)
	accept(t, n.Post(orderBy(n, n.Operator, banOf(n.Hosts[1].Public()))))
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{ResetPeak: new(protocol.MainClass)})))
	for range 2 {
		workAndSettle(t, n, n.Hosts[:1])
	}
	knownbug.Want(t, idleSlotsOf(n) == 0, "two epochs after the reset, %d slots are idle", idleSlotsOf(n))
}
