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
		if first <= number+UsualEpochs && number <= last {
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

func TestAHostThatWasAwayBeforeAnIncidentStillHasALoss(t *testing.T) {
	t.Parallel()
	const usual, pay = 1000, 10*1000 - 250
	_, afterALease := lifeOf(usual, []uint64{usual, 0, 0, 0, 0, 0, 0, 0, usual}, 8, 8, func(epoch uint64, p *pb.Payout) {
		if p.Excused = 1 < epoch && epoch < 8; p.GetExcused() {
			p.NextWeight = usual
		}
	})
	_, afterAnOutage := lifeOf(usual, []uint64{usual, 0, 0, 0, usual, 0, usual}, 6, 6, func(uint64, *pb.Payout) {})
	if afterALease < pay || afterAnOutage < pay*4/5 {
		t.Errorf("an epoch pays %d, but a host lost %d after a lease, and %d after an outage", pay, afterALease, afterAnOutage)
	}
}

func TestAnotherPuzzleAfterAnOutageInventsNoLoss(t *testing.T) {
	t.Parallel()
	const usual, absent = 1000, 1
	x := incident{first: 2, twins: map[protocol.Key]*twin{}}
	// The second host misses epoch 2. The rules convert both weights by 4,000 over 1,800 in epoch 3, where paces double.
	for i, e := range []struct {
		puzzle               string
		pace, seat, inNewOne [2]uint64
	}{
		{"old", [2]uint64{usual, usual}, [2]uint64{usual, usual}, [2]uint64{usual, usual}},
		{"old", [2]uint64{usual, 0}, [2]uint64{usual, usual}, [2]uint64{usual, usual}},
		{"new", [2]uint64{2 * usual, 2 * usual}, [2]uint64{usual, 800}, [2]uint64{2222, 1777}},
	} {
		hosts := map[protocol.Key]*pb.HostRecord{}
		for h, pace := range e.pace {
			key, weight := protocol.Key{byte(h)}, e.inNewOne[h]
			p := &pb.Payout{Pace: pace, Weight: weight, NextWeight: protocol.NextWeight(weight, pace), Reward: protocol.Reward(10, pace, weight, 0, 0)}
			hosts[key] = &pb.HostRecord{Key: key[:], Seat: &pb.Seat{Weight: e.seat[h]}, Payout: p}
			if pace > 0 {
				hosts[key].Claim = &pb.ClaimRecord{Score: pace}
			}
		}
		x.add(&pb.Epoch{Number: uint64(i + 1), Params: &pb.Params{Puzzle: e.puzzle, RewardPerUnit: 10}}, hosts)
	}
	if all := x.losses(); len(all) != 1 || all[0].Key[0] != absent || all[0].Unclaimed != 10*usual || all[0].LowScore > 0 {
		t.Errorf("the losses are %+v", all)
	}
}
