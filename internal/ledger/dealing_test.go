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

func confirmation(keeper, generation uint64) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Confirmation{Confirmation: &pb.Confirmation{Keeper: keeper, Generation: generation}}}
}

func TestADealingFollowsItsRosterIntoForceAndThroughCheckpoints(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	n := awaitingKeeper(t)
	next := n.Open().NextRoster()
	dealing := n.Open().DealingOf(next)
	equal(t, "deals", len(dealing.GetDeals()), 2)
	equal(t, "the roster in force has none", n.Open().DealingOf(n.Open().Roster()) == nil, true)
	for _, stage := range []string{"waiting", "in force"} {
		after := n.Settle().After()
		restored, err := ledger.New(n.Network, after, ledgertest.Combine)
		if err != nil || !proto.Equal(restored.View().DealingOf(next), dealing) {
			t.Fatalf("%s: a ledger that starts from the checkpoint lacks it (%v)", stage, err)
		}
		twin := proto.CloneOf(after)
		for _, d := range []*pb.Dealing{twin.GetDealing(), twin.GetNextDealing()} {
			if d != nil {
				d.Deals[0][0]++
			}
		}
		equal(t, stage+": the hash covers the deals", bytes.Equal(protocol.CheckpointHash(after), protocol.CheckpointHash(twin)), false)
		join(n, 4, 2)
	}
	accept(t, n.Order(&pb.Order{Id: "key", Roster: n.Operator.HandOver(n.Open().Roster(), n.NewHost("next").Signer)}))
	equal(t, "it outlasts the operator's key", proto.Equal(n.Open().DealingOf(next), dealing), true)
}

func TestAChangeThatIsUndoneLeavesNoDealing(t *testing.T) {
	for name, undo := range map[string]func(*ledgertest.Net) *pb.Roster{
		"roster": func(*ledgertest.Net) *pb.Roster { return ledgertest.Roster(3, 3) },
		"key": func(n *ledgertest.Net) *pb.Roster {
			return n.Operator.HandOver(n.Open().Roster(), n.NewHost("next").Signer)
		},
	} {
		n := awaitingKeeper(t)
		accept(t, n.Order(&pb.Order{Id: "undo", Roster: undo(n)}))
		equal(t, name+": a next dealing is left", n.Settle().After().GetNextDealing() != nil, false)
	}
}

func TestAConfirmationDropsOnlyItsKeepersEscrowsOfItsGeneration(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	for _, joined := range []bool{false, true} {
		n := awaitingKeeper(t)
		next, before := n.Open().NextRoster(), n.Open()
		if joined {
			join(n, 4, 2)
		}
		for _, stray := range [][2]uint64{{2, 2}, {4, 0}, {4, 1}, {4, 3}} {
			equal(t, "a stray confirmation counts", n.Log(confirmation(stray[0], stray[1]))[0].Changes, false)
		}
		wantRefusal(t, n.LogAs(2, confirmation(4, 2))[0], pb.Reason_REASON_WRONG_KEY)
		equal(t, "it counts", n.Log(confirmation(4, 2))[0].Changes, true)
		equal(t, "it counts again", n.Log(confirmation(4, 2))[0].Changes, false)
		left := n.Open().DealingOf(next)
		equal(t, "escrows and deals", [2]int{len(left.GetEscrows()), len(left.GetDeals())}, [2]int{0, 2})
		equal(t, "an earlier view's escrows", len(before.DealingOf(next).GetEscrows()), 2)
	}
}

func TestOnlyAChangeOfKeepersHasADealingAndItMustFit(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	for name, spoil := range map[string]func(*pb.Order){
		"none":                func(o *pb.Order) { o.Dealing = nil },
		"no roster":           func(o *pb.Order) { o.Roster = nil },
		"a proposal":          func(o *pb.Order) { o.Roster.Commits = nil },
		"other old commits":   func(o *pb.Order) { o.Dealing.OldCommits = [][]byte{{1}, {2}} },
		"too few deals":       func(o *pb.Order) { o.Dealing.Deals, o.Dealing.Escrows = o.GetDealing().GetDeals()[1:], nil },
		"too many":            func(o *pb.Order) { o.Dealing.Deals = append(o.Dealing.Deals, []byte("more")) },
		"a large deal":        func(o *pb.Order) { o.Dealing.Deals[0] = make([]byte, 4<<10+1) },
		"a large escrow":      func(o *pb.Order) { o.Dealing.Escrows[0].Piece = make([]byte, 16<<10+1) },
		"a stranger's escrow": func(o *pb.Order) { o.Dealing.Escrows[0].Keeper = 9 },
		"too many escrows":    func(o *pb.Order) { o.Dealing.Escrows = slices.Repeat(o.GetDealing().GetEscrows(), 2) },
	} {
		t.Run(name, func(t *testing.T) {
			n := ledgertest.New(t, ledgertest.Config{Keepers: 3, Weights: []uint64{1000}})
			o := &pb.Order{Roster: ledgertest.Roster(2, 2)}
			o.Dealing = ledgertest.DealingFor(n.Open(), o.GetRoster())
			spoil(o)
			wantRefusal(t, n.Post(orderBy(n, n.Operator, o)), pb.Reason_REASON_CONFLICT)
		})
	}
}

func TestNobodyCanSwapTheDealsOfAnOrder(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	g := newGuardedNet(t)
	newOrder := func() *pb.Order {
		o := &pb.Order{Roster: ledgertest.Roster(2, len(g.Open().Roster().GetKeepers())-1)}
		o.Dealing = ledgertest.DealingFor(g.Open(), o.GetRoster())
		o.Prepared = g.groupKey.Sign(protocol.PreparedHash(g.Operator.Network, o.GetRoster(), o.GetDealing()))
		return o
	}
	byAKeeper := orderBy(g.Net, g.Operator, newOrder())
	byAKeeper.GetOrder().GetDealing().GetEscrows()[0].Piece = nil
	wantRefusal(t, g.Post(byAKeeper), pb.Reason_REASON_BAD_SIGNATURE)
	// A thief of the operator's key has had keepers prepare with the true deals, and would ruin the group key with others.
	byAThief := newOrder()
	byAThief.Dealing.Deals[0] = []byte("junk")
	wantRefusal(t, g.Post(orderBy(g.Net, g.Operator, byAThief)), pb.Reason_REASON_BAD_SIGNATURE)
	accept(t, g.Post(orderBy(g.Net, g.Operator, newOrder())))
}
