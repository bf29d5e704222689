package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func join(n *ledgertest.Net, keeper, generation uint64) (counts bool) {
	return n.Log(&pb.Command{Kind: &pb.Command_Join{Join: &pb.Join{Keeper: keeper, Generation: generation}}})[0].Changes
}

// awaitingKeeper returns a network of keepers 1 to 3 in which keeper 4 is ordered to replace keeper 1.
func awaitingKeeper(t *testing.T) *ledgertest.Net {
	n := ledgertest.New(t, ledgertest.Config{Keepers: 3, Weights: []uint64{1000}})
	next := ledgertest.Roster(2, 4)
	next.Keepers, next.Commits = next.GetKeepers()[1:], next.GetCommits()[1:]
	accept(t, n.Order(&pb.Order{Id: "replace", Roster: next}))
	return n
}

func TestARosterWithANewKeeperWaitsForItsJoin(t *testing.T) {
	n := awaitingKeeper(t)
	after := n.Settle().After()
	equal(t, "generation in force after an epoch", n.Open().Roster().GetGeneration(), 1)
	equal(t, "generation that clients follow", n.Open().OrderedRoster().GetGeneration(), 2)
	without := proto.CloneOf(after)
	without.NextRoster = nil
	equal(t, "the hash covers the next roster", bytes.Equal(protocol.CheckpointHash(after), protocol.CheckpointHash(without)), false)
	restored, err := ledger.New(n.Network, after, ledgertest.Combine)
	if err != nil || restored.View().WantedJoin(4).GetGeneration() != 2 {
		t.Fatalf("a ledger that starts from the checkpoint wants no join (%v)", err)
	}

	n.RunWhile(func() bool { return n.Open().Phase() < pb.Phase_PHASE_SEALED })
	equal(t, "the leaving keeper signs", n.Open().WantedShare(1) != nil, true)
	equal(t, "the new keeper signs", n.Open().WantedShare(4) != nil, false)
	for _, stray := range [][2]uint64{{1, 2}, {2, 2}, {5, 2}, {4, 1}, {4, 3}} {
		equal(t, "a stray join counts", join(n, stray[0], stray[1]), false)
	}
	equal(t, "the join counts", join(n, 4, 2), true)
	equal(t, "it counts again", join(n, 4, 2), false)
	equal(t, "the keeper that left signs", n.Open().WantedShare(1) != nil, false)
	equal(t, "the new keeper's generation", n.Open().WantedShare(4).GetGeneration(), 2)
	if err := protocol.CheckOrderedRoster(n.Network, n.Open().Roster()); err != nil || n.Open().NextRoster() != nil {
		t.Errorf("the roster gives %v, and the next is %v", err, n.Open().NextRoster())
	}
}

func TestAWaitingRosterIsUndoneByALaterOneOrANewOperatorsKey(t *testing.T) {
	for name, undo := range map[string]func(*ledgertest.Net) (generationLeft uint64){
		"roster": func(n *ledgertest.Net) uint64 {
			accept(t, n.Order(&pb.Order{Id: "undo", Roster: ledgertest.Roster(3, 3)}))
			return 4
		},
		"key": func(n *ledgertest.Net) uint64 {
			accept(t, n.Order(&pb.Order{Id: "undo", Roster: n.Operator.HandOver(n.Open().Roster(), n.NewHost("next").Signer)}))
			return 3
		},
	} {
		n := awaitingKeeper(t)
		wantRefusal(t, n.Order(&pb.Order{Id: "again", Roster: ledgertest.Roster(2, 3)}), pb.Reason_REASON_CONFLICT)
		want := undo(n)
		n.Settle()
		equal(t, name+": the join counts", join(n, 4, 2), false)
		equal(t, name+": keeper 1 stays", n.Open().OrderedRoster().GetKeepers()[0].GetId(), 1)
		equal(t, name+": next generation", protocol.NextGeneration(n.Open().Roster(), n.Open().NextRoster()), want)
	}
}

func TestAnOrderedRosterChangesOneKeeperAtATime(t *testing.T) {
	moved := ledgertest.Roster(2, 3)
	moved.Keepers[0].Key, moved.Keepers[0].PeerAddress = ledgertest.Roster(2, 4).GetKeepers()[3].GetKey(), "elsewhere"
	for name, r := range map[string]*pb.Roster{"two join": ledgertest.Roster(2, 5), "two leave": ledgertest.Roster(2, 1), "one has other keys": moved} {
		t.Run(name, func(t *testing.T) {
			n := ledgertest.New(t, ledgertest.Config{Keepers: 3, Weights: []uint64{1000}})
			wantRefusal(t, n.Order(&pb.Order{Id: "change", Roster: r}), pb.Reason_REASON_MALFORMED)
		})
	}
}

func TestAChangeIsRefusedIfAJoinHasMadeItOneOfTwoKeepers(t *testing.T) {
	n := awaitingKeeper(t)
	// Keeper 5 is to replace keeper 3 of the first roster.
	other := ledgertest.Roster(3, 5)
	other.Keepers, other.Commits = slices.Delete(other.GetKeepers(), 2, 4), other.GetCommits()[1:]
	equal(t, "the join counts", join(n, 4, 2), true)
	wantRefusal(t, n.Order(&pb.Order{Id: "other", Roster: other}), pb.Reason_REASON_MALFORMED)
}

func TestAnUndoThatAJoinOvertakesIsVoid(t *testing.T) {
	n := awaitingKeeper(t)
	roster := ledgertest.Roster(3, 3)
	undo := n.Operator.Order(&pb.Order{Id: "undo", Epoch: 1, SeenIndex: n.Open().Index(), Roster: roster, Dealing: ledgertest.DealingFor(n.Open(), roster)})
	equal(t, "the join counts", join(n, 4, 2), true)
	for range 2 {
		wantRefusal(t, n.Log(&pb.Command{Kind: &pb.Command_Order{Order: undo}})[0], pb.Reason_REASON_CONFLICT)
		equal(t, "the removed keeper is awaited", n.Open().WantedJoin(1) != nil, false)
		n.Settle()
	}
	fewer := ledgertest.Roster(3, 3)
	fewer.Keepers = fewer.GetKeepers()[1:]
	accept(t, n.Order(&pb.Order{Id: "remove", Roster: fewer}))
}

func TestAProposalIsOnTheRecordAndChangesNothing(t *testing.T) {
	n := awaitingKeeper(t)
	inForce, next := n.Open().Roster(), n.Open().NextRoster()
	propose := func(id string, generation uint64) *pb.Order {
		return &pb.Order{Id: id, Roster: &pb.Roster{Generation: generation, Keepers: inForce.GetKeepers()[1:]}}
	}
	wantRefusal(t, n.Order(propose("early", 2)), pb.Reason_REASON_CONFLICT)
	proposal := propose("proposal", 3)
	accept(t, n.Order(proposal))
	equal(t, "the rosters stay", n.Open().Roster() == inForce && n.Open().NextRoster() == next, true)
	equal(t, "clients would follow it", protocol.CheckOrderedRoster(n.Network, proposal.GetRoster()) == nil, false)
	equal(t, "it is remembered", slices.ContainsFunc(n.Settle().After().GetOrders(), func(o *pb.PastOrder) bool { return o.GetId() == "proposal" }), true)
}
