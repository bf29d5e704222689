package explain

import (
	"math"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// lifeOf pays one host for some paces by the rules' formulas, and returns its net pay and its loss in epochs first to last.
func lifeOf(weight uint64, paces []uint64, first, last uint64, edit func(epoch uint64, p *pb.Payout)) (paid, lost uint64) {
	params := &pb.Params{RewardPerUnit: 10, Fee: 250}
	x := incident{first: first, twins: map[protocol.Key]*twin{}}
	for i := range 100 {
		number, pace := uint64(i+1), paces[min(i, len(paces)-1)]
		p := &pb.Payout{Pace: pace, Weight: weight, NextWeight: protocol.NextWeight(weight, pace), Reward: protocol.Reward(10, pace, weight, 0, 0)}
		host := &pb.HostRecord{Key: make([]byte, len(protocol.Key{})), Payout: p}
		if pace > 0 {
			host.Claim, p.Fee = &pb.ClaimRecord{Score: pace}, params.GetFee()
		}
		edit(number, p)
		if number <= last {
			x.add(&pb.Epoch{Number: number, Params: params}, map[protocol.Key]*pb.HostRecord{{}: host})
		}
		paid, weight = paid+p.GetReward()-p.GetFee(), p.GetNextWeight()
	}
	for _, l := range x.losses() {
		lost += l.Total()
	}
	return paid, lost
}

func TestALossIsWhatTheSameHostWouldHaveBeenPaidMore(t *testing.T) {
	t.Parallel()
	const usual = 1_000_000
	plain := func(uint64, *pb.Payout) {}
	for name, weight := range map[string]uint64{"steady": usual, "new": 0, "slowed": 3 * usual} {
		want, _ := lifeOf(weight, []uint64{usual}, 3, 5, plain)
		for _, last := range []uint64{5, 9} {
			paid, lost := lifeOf(weight, []uint64{usual, usual, usual / 2, 0, 0, usual}, 3, last, plain)
			if off := math.Abs(float64(paid+lost) - float64(want)); off > float64(lost)/1000 {
				t.Errorf("up to epoch %d, a %s host lost %d, not %d", last, name, want-paid, lost)
			}
		}
	}
}

func TestAHostsOwnAbsenceIsNoLoss(t *testing.T) {
	t.Parallel()
	const usual = 1000
	for name, mark := range map[string]func(*pb.Payout){
		"paused":   func(p *pb.Payout) { p.Excused = true },
		"left":     func(p *pb.Payout) { p.Left = true },
		"banned":   func(p *pb.Payout) { p.Banned = true },
		"punished": func(p *pb.Payout) { p.Offence = pb.Offence_OFFENCE_BAD_CLAIM },
	} {
		_, lost := lifeOf(usual, []uint64{usual, usual, 0, usual}, 3, 3, func(epoch uint64, p *pb.Payout) {
			if epoch == 3 {
				mark(p)
			}
		})
		if lost > 0 {
			t.Errorf("a host that was %s lost %d", name, lost)
		}
	}
	if _, lost := lifeOf(usual, []uint64{usual, 0}, 5, 6, func(uint64, *pb.Payout) {}); lost > 0 {
		t.Errorf("a host that had stopped before lost %d", lost)
	}
}
