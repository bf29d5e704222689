package explain

import (
	"errors"
	"math"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// lifeOf pays one host for some paces by the rules' formulas, and returns its net pay and its loss in epochs first to last.
func lifeOf(weight uint64, paces []uint64, first, last uint64, edit func(epoch uint64, p *pb.Payout)) (paid, lost uint64) {
	params := &pb.Params{RewardPerUnit: 10, Fee: 250}
	x := newIncident(first, false)
	for i := range 100 {
		number, pace := uint64(i+1), paces[min(i, len(paces)-1)]
		p := &pb.Payout{Pace: pace, Weight: weight, NextWeight: protocol.NextWeight(weight, pace), Reward: protocol.Reward(10, pace, weight, 0, 0)}
		host := &pb.HostRecord{Key: make([]byte, len(protocol.Key{})), Payout: p}
		if pace > 0 {
			host.Claim, p.Fee = &pb.ClaimRecord{Score: pace}, params.GetFee()
		}
		edit(number, p)
		if first <= number+UsualEpochs && number <= last {
			if x.add(&pastEpoch{epoch: &pb.Epoch{Number: number, Params: params}, hosts: map[protocol.Key]*pb.HostRecord{{}: host}}) != nil {
				panic("steady settings were refused")
			}
		}
		paid, weight = paid+p.GetReward()-p.GetFee(), p.GetNextWeight()
	}
	x.finish([]*pb.Epoch{x.epoch})
	return paid, x.twins[protocol.Key{}].net().Total()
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
	if _, lost := lifeOf(usual, []uint64{usual, usual, usual, usual, 0}, 6, 7, func(uint64, *pb.Payout) {}); lost > 0 {
		t.Errorf("a host that had stopped before lost %d", lost)
	}
	if _, lost := lifeOf(usual, []uint64{usual, 0}, 5, 6, func(uint64, *pb.Payout) {}); lost > 0 {
		t.Errorf("a host that had stopped long before lost %d", lost)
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

// priceOf prices the epochs of one host from first on. Each is given by its payout, which is nil once the host's weight has faded.
func priceOf(first uint64, payouts ...*pb.Payout) (lost uint64, _ error) {
	params := &pb.Params{RewardPerUnit: 10}
	read := func(number uint64) (*pastEpoch, error) {
		p := payouts[number-1]
		past := &pastEpoch{epoch: &pb.Epoch{Number: number, Params: params, TotalPace: p.GetPace()}, hosts: map[protocol.Key]*pb.HostRecord{}}
		if p == nil {
			return past, nil
		}
		if p.GetNextWeight() == p.GetWeight() && p.GetPace() == 0 {
			past.epoch.TableRule = pb.TableRule_TABLE_RULE_STANDS
		}
		host := &pb.HostRecord{Key: make([]byte, len(protocol.Key{})), Seat: &pb.Seat{Weight: p.GetWeight()}, Payout: p}
		if p.GetPace() > 0 {
			host.Claim = &pb.ClaimRecord{Score: p.GetPace()}
		}
		past.hosts[protocol.Key{}] = host
		return past, nil
	}
	all, err := price(read, first, []*pb.Epoch{{Number: uint64(len(payouts)) + 1, Params: params}}, func(uint64) {})
	for _, l := range all.Losses {
		lost += l.Total()
	}
	return lost, err
}

func TestFoundingWeightsAreNotTakenForScores(t *testing.T) {
	t.Parallel()
	stood, paid := &pb.Payout{Weight: 1e6, NextWeight: 1e6}, &pb.Payout{Pace: 1000, Weight: 1000, NextWeight: 1000, Reward: 10_000}
	if lost, err := priceOf(1, stood, paid); lost != 10_000 || err != nil {
		t.Errorf("a missed first epoch is priced at %d: %v", lost, err)
	}
	if lost, err := priceOf(1, stood); !errors.Is(err, ErrNoPrice) {
		t.Errorf("with no score at all, it is priced at %d: %v", lost, err)
	}
}

func TestALeaseIsNoLossOnceTheWeightHasFaded(t *testing.T) {
	t.Parallel()
	leased, fading := &pb.Payout{Excused: true, Weight: 16, ExcusedWeight: 984}, &pb.Payout{Pace: 1000, Weight: 16, Reward: 8032}
	if lost, err := priceOf(2, leased, leased, nil, nil); lost != 0 || err != nil {
		t.Errorf("a leased host lost %d: %v", lost, err)
	}
	if lost, err := priceOf(2, fading, nil, nil); lost < 16_000 || err != nil {
		t.Errorf("a host that was cut off for two epochs lost %d: %v", lost, err)
	}
}
