package recall

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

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
	}, nil, ownersOf(group))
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
		sums.add(some, nil, nil)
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
	}, nil, nil)
	if got := sums.beyond([]*pb.Account{{Key: host[:]}}); got != 8500 {
		t.Errorf("%d are forgotten, not 8500", got)
	}
}
