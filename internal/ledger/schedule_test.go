package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	window = 60_000
	period = 3 * window
	week   = 168 * 3_600_000
)

// starts settles some epochs, and returns when each of the following ones began, counted from a stamp.
func (m *market) starts(from int64) (starts [3]int64) {
	for i := range starts {
		m.Settle()
		starts[i] = m.Open().Summary().GetWorkAt() - from
	}
	return starts
}

func TestEpochsBeginOnePeriodApart(t *testing.T) {
	m := newMarket(t, 1, 1)
	equal(t, "starts", m.starts(m.Now), [3]int64{period, 2 * period, 3 * period})

	m = &market{ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}, Tune: func(p *pb.Params) { p.PeriodMs = 100 }}), t}
	const shortest = 2*window + 1
	equal(t, "starts with a short period", m.starts(m.Now), [3]int64{shortest, 2 * shortest, 3 * shortest})
}

func TestLaterEpochsCatchUpAnOverrunButNotWholePeriods(t *testing.T) {
	for _, missed := range []int64{0, 1000 * period} {
		m := newMarket(t, 1, 1)
		start := m.Now
		m.Seal()
		const late = 90_000
		m.Outage(start + missed + period + late - window - 1 - m.Now)
		want := [3]int64{period + late, period + late + 2*window + 1, 3 * period}
		equal(t, "starts", m.starts(start+missed), want)
	}
}

func TestTimeOnHoldIsNotCaughtUp(t *testing.T) {
	m := newMarket(t, 1, 1)
	accept(t, m.Order(&pb.Order{Id: "hold", HoldEpoch: new(uint64(2))}))
	m.Settle()
	m.Now += week + window
	accept(t, m.Order(&pb.Order{Id: "release", HoldEpoch: new(uint64(0))}))
	m.Sign()
	equal(t, "work phase", m.Open().Summary().GetSealAt()-m.Now, window)
	equal(t, "starts", m.starts(m.Now), [3]int64{period, 2 * period, 3 * period})
}

func TestAMistakeInAnUnsealedEpochIsUndoneAtOnce(t *testing.T) {
	m := newMarket(t, 1, 1)
	m.change("typo", false, func(p *pb.Params) { p.WorkMs = week })
	m.Settle()
	accept(t, m.Hosts[0].Claim(score, score))
	m.change("undo", true, func(*pb.Params) {})
	equal(t, "staked", m.Open().Account(m.Hosts[0].Name).GetStaked(), 0)
	m.Sign()
	equal(t, "starts", m.starts(m.Now), [3]int64{period, 2 * period, 3 * period})
}

func TestAMistakeInASealedEpochIsCutShortAndCostsNoHost(t *testing.T) {
	for name, typo := range map[string]func(*pb.Params){
		"validation": func(p *pb.Params) { p.ValidationMs = week },
		"escalation": func(p *pb.Params) { p.EscalationMs = week },
		"period":     func(p *pb.Params) { p.PeriodMs = week },
	} {
		t.Run(name, func(t *testing.T) {
			m := steadyMarket(t, 2)
			m.change("typo", true, typo)
			m.Sign()
			accept(t, m.newcomer().Claim(score, score)) // never opened, so that it holds up the settlement
			playHonestly(t, m.Net, m.founders())
			if name != "validation" {
				m.Vote(m.founders(), first, m.Honest)
			}
			m.RunTo(m.Now + window + 1000)
			undone := m.Now
			m.change("undo", true, func(*pb.Params) {})
			p := m.Hosts[0].In(m.Settle()).GetPayout()
			if took := m.Now - undone; took > 2*window || p.GetReward() != full {
				t.Errorf("the next epoch began after %d ms, and the payout is {%v}", took, p)
			}
		})
	}
}

func TestOfTwoOrdersMadeFromTheSameSettingsOneIsRefused(t *testing.T) {
	m := newMarket(t, 1, 1)
	read := protocol.ParamsHash(m.Open().NextParams())
	order := func(id string, tune func(*pb.Params)) *pb.Order {
		params := ledgertest.Params()
		tune(params)
		return &pb.Order{Id: id, Params: params, ReplacesParams: read}
	}
	cost := order("cost", func(p *pb.Params) { p.Cost++ })
	accept(t, m.Order(cost))
	wantRefusal(t, m.Order(order("fee", func(p *pb.Params) { p.Fee++ })), pb.Reason_REASON_CONFLICT)
	accept(t, m.Order(cost)) // a retry
	equal(t, "cost", m.Open().NextParams().GetCost(), 2)
}

func TestOrderingTheSettingsInForceAtOnceChangesNothing(t *testing.T) {
	m := newMarket(t, 1, 1)
	accept(t, m.Hosts[0].Claim(score, score))
	before := m.Open().Summary()
	m.change("same", true, func(*pb.Params) {})
	if after := m.Open().Summary(); !proto.Equal(after, before) {
		t.Fatalf("the epoch was {%v}, and is {%v}", before, after)
	}
	m.Seal()
	m.RunTo(m.Now + window/4)
	before = m.Open().Summary()
	m.change("again", true, func(*pb.Params) {})
	after := m.Open().Summary()
	equal(t, "midpoint and deadline", [2]int64{after.GetMidpoint(), after.GetDeadline()}, [2]int64{before.GetMidpoint(), before.GetDeadline()})
	equal(t, "duties are excused", after.GetDutiesExcused(), false)
}

func TestAnOrderAtOnceEndsTheWaitThatALongerPeriodLeftBehind(t *testing.T) {
	const day = 24 * 60 * 60 * 1000
	for periodMs, want := range map[int64]pb.Phase{day: pb.Phase_PHASE_CHALLENGE, 3 * window: pb.Phase_PHASE_WAITING} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}, Tune: func(p *pb.Params) { p.PeriodMs = periodMs }})
		accept(t, n.Order(&pb.Order{Id: "correct", Params: ledgertest.Params()}))
		n.RunWhile(func() bool { return n.Open().Number() == 1 })
		accept(t, n.Order(&pb.Order{Id: "correct at once", Params: ledgertest.Params(), AtOnce: true}))
		equal(t, "the phase", n.Open().Phase(), want)
	}
}
