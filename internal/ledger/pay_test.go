package ledger_test

import (
	"math"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAnUnopenedClaimLosesOnlyItsFee(t *testing.T) {
	tr := sealedTrial(t, score)
	tr.Settle()
	tr.want(undecided, abandoned)
	tr.wantOffence(pb.Offence_OFFENCE_UNSPECIFIED, tr.claimant)
	equal(t, "balance", tr.Account(tr.claimant.Name).GetBalance(), ledgertest.Funds-ledgertest.Params().GetFee())
}

func TestANewcomerIsPaidOneEpochBehindAndCollectsTheRestWhenItLeaves(t *testing.T) {
	m := steadyMarket(t, 2)
	newcomer := m.newcomer()
	for _, want := range [][2]uint64{{0, full}, {full, full}} {
		e := m.play(m.Hosts)
		p := newcomer.In(e).GetPayout()
		equal(t, "the newcomer's reward and unpaid", [2]uint64{p.GetReward(), p.GetUnpaid()}, want)
		equal(t, "a steady host's reward", m.Hosts[0].In(e).GetPayout().GetReward(), full)
	}
	accept(t, newcomer.Leave())
	m.play(m.founders(), newcomer)
	a := m.Account(newcomer.Name)
	equal(t, "balance", a.GetBalance(), ledgertest.Funds+2*(full-ledgertest.Params().GetFee()))
	equal(t, "bond and unpaid", a.GetBond()+a.GetUnpaid(), 0)
}

func TestAKeyThatSkipsItsWeightsDutiesLosesTheirPay(t *testing.T) {
	m := steadyMarket(t, 2)
	m.play(m.Hosts)
	p := m.newcomer().In(m.play(m.founders())).GetPayout()
	// The blend leaves it four fifths of its weight, and as much of what it has at stake.
	if p.GetSlotsOwed() == 0 || p.GetReward() != 0 || p.GetUnpaid() != p.GetNextWeight()*10 || p.GetBurnt() != 0 {
		t.Errorf("its payout is {%v}", p)
	}
}

func TestAChangeOfUnitsOrRatePaysAllThatIsUnpaid(t *testing.T) {
	for name, c := range map[string]struct {
		tune func(*pb.Params)
		want uint64
	}{
		"cost":   {func(p *pb.Params) { p.Cost = 2 }, 2 * full},
		"work":   {func(p *pb.Params) { p.WorkMs *= 2 }, 2 * full},
		"reward": {func(p *pb.Params) { p.RewardPerUnit /= 2 }, full + full/2},
		"fee":    {func(p *pb.Params) { p.Fee++ }, full},
	} {
		m := steadyMarket(t, 2)
		m.change(name, false, c.tune)
		m.play(m.Hosts)
		equal(t, "reward at a change of "+name, m.newcomer().In(m.play(m.Hosts)).GetPayout().GetReward(), c.want)
	}
}

func TestATableThatStaysInOtherUnitsPaysAtOnceOnlyOnce(t *testing.T) {
	m := newMarket(t, 4, 1)
	present := m.Hosts[:2]
	equal(t, "reward in the first epoch", present[0].In(m.play(present)).GetPayout().GetReward(), full)
	e := m.play(append(present[:2:2], m.newcomer()))
	wantTable(t, e, byShares)
	equal(t, "a key with weight", present[0].In(e).GetPayout().GetReward(), full)
	equal(t, "a fresh key", m.newcomer().In(e).GetPayout().GetReward(), 0)
}

func TestAKeyThatLeavesKeepsNothingUnpaid(t *testing.T) {
	m := steadyMarket(t, 2)
	accept(t, m.newcomer().Claim(score, score))
	accept(t, m.newcomer().Leave())
	p := m.newcomer().In(m.play(m.Hosts)).GetPayout()
	equal(t, "earned, paid and unpaid", [3]uint64{p.GetEarned(), p.GetReward(), p.GetUnpaid()}, [3]uint64{full, 0, 0})
}

func TestWhatBlendsLeftUnpaidIsPaidOffOnceScoresAreWeightsAgain(t *testing.T) {
	m := steadyMarket(t, 2)
	present := []*ledgertest.Host{m.Hosts[0], m.newcomer()}
	for m.play(present).Summary().GetTableRule() == byBlend {
		continue
	}
	if unpaid := m.Account(m.newcomer().Name).GetUnpaid(); unpaid < 4*full {
		t.Fatalf("the blends left only %d unpaid", unpaid)
	}
	for range 4 {
		m.play(present)
	}
	equal(t, "unpaid", m.Account(m.newcomer().Name).GetUnpaid(), full)
}

func TestTheCapIsOnWhatIsHeld(t *testing.T) {
	m := steadyMarket(t, 2)
	rich := m.newcomer().Public()
	var held uint64
	for _, h := range m.Hosts {
		held += m.Account(h.Name).GetBalance() + m.Account(h.Name).GetBond()
	}
	room := math.MaxInt64 - held
	wantRefusal(t, m.Order(&pb.Order{Id: "over", Transfers: []*pb.Transfer{{Host: rich, Credit: room + 1}}}), pb.Reason_REASON_LIMIT)
	inAndOut := &pb.Transfer{Host: rich, Credit: room, Debit: room}
	accept(t, m.Order(&pb.Order{Id: "thrice", Transfers: []*pb.Transfer{inAndOut, inAndOut, inAndOut}}))
	equal(t, "reward", m.Hosts[0].In(m.play(m.founders())).GetPayout().GetReward(), full)
}
