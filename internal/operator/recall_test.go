package operator

import (
	"context"
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// endings is an archive of each epoch's last checkpoint.
type endings map[uint64]*pb.Checkpoint

func (e endings) forgets(_ context.Context, epoch uint64) (bool, error) {
	return e[epoch].GetVersion() < protocol.Version4, nil
}

func (e endings) ending(_ context.Context, epoch uint64) (*pb.Checkpoint, error) {
	return e[epoch], nil
}

func TestNoOrderOfRules3IsCarriedOutAgainAfterARecall(t *testing.T) {
	t.Parallel()
	const oldEpochs = 2*protocol.OrderEpochs + 2
	n, version := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}}), uint32(protocol.Version3)
	n.Genesis.Version = version
	n.Join(n.Network)
	// Under older rules the ledger asks for the next tick at once, so each entry lets some time pass.
	n.OnEntry = func(e *pb.Entry) {
		n.Now += 4000
		e.Batch.Version, e.Stamp = version, n.Now
	}
	gift := func(epoch uint64) *pb.Order {
		return &pb.Order{Id: fmt.Sprint("gift ", epoch), Epoch: epoch, Transfers: []*pb.Transfer{{Host: n.Hosts[0].Public(), Credit: 7}}}
	}
	archive, given := endings{}, []uint64{}
	for epoch := uint64(1); epoch <= oldEpochs+2; epoch++ {
		if epoch > oldEpochs {
			version = protocol.Version
		} else if epoch%protocol.OrderEpochs <= 4 {
			given = append(given, epoch)
			if err := n.Log(&pb.Command{Kind: &pb.Command_Order{Order: n.Operator.Order(gift(epoch))}})[0].Err; err != nil {
				t.Fatal(err)
			}
		}
		archive[epoch] = n.Settle().After()
	}
	part := 0
	for orders, err := range forgottenOrders(t.Context(), archive, n.Open().Number()) {
		part++
		if r := n.Order(&pb.Order{Id: recallID(part), Recall: &pb.Recall{Orders: orders}}); err != nil || r.Err != nil {
			t.Fatal(err, r.Err)
		}
	}
	for _, epoch := range given {
		if r := n.Order(gift(epoch)); r.Changes || r.Err != nil {
			t.Errorf("a repeat of the order of epoch %d gives %+v", epoch, r)
		}
	}
}

func TestWhatIsEarnedFollowsTheOrderOfDebitsAndAdoptions(t *testing.T) {
	owner, machine := protocol.Key{1}, protocol.Key{2}
	line := func(stamp int64, of protocol.Key, kind pb.LineKind, amount int64, other ...byte) *pb.Line {
		return &pb.Line{Stamp: stamp, Host: of[:], Kind: kind, Amount: amount, Other: other}
	}
	sums := earned{}
	group := []*pb.Account{{Key: owner[:], Earnings: 30}, {Key: machine[:], Owner: owner[:]}}
	sums.add([]*pb.Line{
		line(1, owner, pb.LineKind_LINE_KIND_CREDIT, 9000),
		line(4, owner, pb.LineKind_LINE_KIND_DEBIT, -2000), // of its deposit, as it has no machine yet
		line(5, owner, pb.LineKind_LINE_KIND_FEE, -10, machine[:]...),
		line(7, owner, pb.LineKind_LINE_KIND_DEBIT, -800),
		line(2, machine, pb.LineKind_LINE_KIND_DEBIT, -50), // of its deposit
		line(3, machine, pb.LineKind_LINE_KIND_REWARD, 700),
		line(6, machine, pb.LineKind_LINE_KIND_REWARD, 400),
		line(8, machine, pb.LineKind_LINE_KIND_BURN, -5),
	}, ownersOf(group))
	if got, want := sums.beyond(group), uint64(700-10+400-800-5-30); got != want {
		t.Errorf("%d are forgotten, not %d", got, want)
	}
}

func TestAFeeOrBurnIsNotTakenFromLaterRewards(t *testing.T) {
	host := protocol.Key{1}
	line := func(epoch uint64, kind pb.LineKind, amount int64) *pb.Line {
		return &pb.Line{Epoch: epoch, Stamp: int64(epoch), Host: host[:], Kind: kind, Amount: amount}
	}
	lines := []*pb.Line{
		line(1, pb.LineKind_LINE_KIND_FEE, -100), line(1, pb.LineKind_LINE_KIND_BURN, -30_000),
		line(2, pb.LineKind_LINE_KIND_FEE, -100), line(2, pb.LineKind_LINE_KIND_REWARD, 8600),
		// Another history, in which the reward of epoch 1 comes late.
		line(1, pb.LineKind_LINE_KIND_FEE, -100),
		line(2, pb.LineKind_LINE_KIND_FEE, -100), line(2, pb.LineKind_LINE_KIND_REWARD, 4350), line(2, pb.LineKind_LINE_KIND_BACK_PAY, 4350),
	}
	for _, some := range [][]*pb.Line{lines[:4], lines[4:]} {
		sums := earned{}
		sums.add(some, nil)
		if got := sums.beyond([]*pb.Account{{Key: host[:]}}); got != 8500 {
			t.Errorf("%d are forgotten, not 8500, after %v", got, some)
		}
	}
}

func TestTheFeeOfAnOffenceIsNotTakenFromBackPay(t *testing.T) {
	host, sums := protocol.Key{1}, earned{}
	sums.add([]*pb.Line{
		{Epoch: 1, Host: host[:], Kind: pb.LineKind_LINE_KIND_FEE, Amount: -100},
		{Epoch: 1, Host: host[:], Kind: pb.LineKind_LINE_KIND_BURN, Amount: -30_000},
		{Epoch: 3, Host: host[:], Kind: pb.LineKind_LINE_KIND_BACK_PAY, Amount: 8500},
	}, nil)
	if got := sums.beyond([]*pb.Account{{Key: host[:]}}); got != 8500 {
		t.Errorf("%d are forgotten, not 8500", got)
	}
}
