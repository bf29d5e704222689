package ledger_test

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const steady = 1000

// threeEqualHosts returns a network in the work phase of epoch 2.
func threeEqualHosts(t *testing.T) *ledgertest.Net {
	t.Helper()
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{steady, steady, steady}})
	settleScores(t, n, steady, steady, steady)
	return n
}

func lease(n *ledgertest.Net, h *ledgertest.Host, epochs uint64) ledger.Result {
	return n.Order(&pb.Order{Id: fmt.Sprint("lease-", n.Open().Index()), Leases: []*pb.Lease{{Host: h.Public(), Epochs: epochs}}})
}

func isKnown(n *ledgertest.Net, h *ledgertest.Host) bool {
	return protocol.Known(n.AccountOf(h.Public()).GetWeightedEpoch(), n.Open().Number())
}

func TestAnExcusedHostLosesItsVotesButComesBackKnownAndAtFullPay(t *testing.T) {
	testmode.Full(t)
	for name, excuse := range map[string]func(*ledgertest.Net, uint64) ledger.Result{
		"lease": func(n *ledgertest.Net, epochs uint64) ledger.Result { return lease(n, n.Hosts[0], epochs-1) },
		"pause": func(n *ledgertest.Net, epochs uint64) ledger.Result { return n.Hosts[0].Pause(epochs) },
	} {
		for _, away := range []uint64{5, 25} {
			t.Run(fmt.Sprint(name, " of ", away), func(t *testing.T) {
				n := threeEqualHosts(t)
				excused, absent := n.Hosts[0], n.Hosts[1]
				accept(t, excuse(n, away))
				for range away {
					settleScores(t, n, 0, 0, steady)
					equal(t, "weight", n.AccountOf(excused.Public()).GetWeight(), n.AccountOf(absent.Public()).GetWeight())
				}
				equal(t, "known", [2]bool{isKnown(n, excused), isKnown(n, absent)}, [2]bool{true, false})
				for back := range 30 {
					e := settleScores(t, n, steady, steady, steady)
					p, other := excused.In(e).GetPayout(), absent.In(e).GetPayout()
					// Both weights are rounded down in each epoch.
					if p.GetReward() < p.GetEarned()*998/1000 || back == 0 && other.GetReward() > p.GetEarned()*9/10 {
						t.Fatalf("%d epochs after its return it has {%v}, and a host that was just absent {%v}", back, p, other)
					}
				}
				equal(t, "what is left of its excused weight", n.AccountOf(excused.Public()).GetAbsence().GetExcusedWeight(), 0)
			})
		}
	}
}

func TestAHostWithOnlyExcusedWeightIsListed(t *testing.T) {
	n := threeEqualHosts(t)
	accept(t, lease(n, n.Hosts[0], 100))
	for n.AccountOf(n.Hosts[0].Public()).GetWeight() > 0 {
		settleScores(t, n, 0, 0, steady)
	}
	var excused []bool
	for a := range n.Open().Validators(bank.Range{}) {
		excused = append(excused, a.GetWeight() == 0)
	}
	if len(excused) != 2 || excused[0] == excused[1] {
		t.Errorf("of a leased, an absent and a working host, those listed have no weight: %v", excused)
	}
}

func TestALeaseTakesNothingFromAHostThatGoesOnClaiming(t *testing.T) {
	n := threeEqualHosts(t)
	accept(t, lease(n, n.Hosts[0], 5))
	p := n.Hosts[0].In(settleScores(t, n, steady, steady, steady)).GetPayout()
	equal(t, "reward and weight", [2]uint64{p.GetReward(), p.GetNextWeight()}, [2]uint64{10 * steady, steady})
}

func TestAnEndedLeaseExcusesNoMoreAndCannotBeSentAgain(t *testing.T) {
	n := threeEqualHosts(t)
	h := n.Hosts[0]
	delayed := n.Operator.Order(&pb.Order{Id: "old", Epoch: 2, SeenIndex: n.Open().Index(), Leases: []*pb.Lease{{Host: h.Public(), Epochs: 99}}})
	accept(t, lease(n, h, 100))
	accept(t, lease(n, h, 0))
	wantRefusal(t, n.Post(&pb.Command{Kind: &pb.Command_Order{Order: delayed}}), pb.Reason_REASON_CONFLICT)
	accept(t, lease(n, n.Hosts[1], 0))
	e := settleScores(t, n, 0, 0, steady)
	equal(t, "the epoch under way is excused", h.In(e).GetPayout().GetExcused(), true)
	equal(t, "a host that had no lease is excused", n.Hosts[1].In(e).GetPayout().GetExcused(), false)
	for range protocol.RecentEpochs {
		settleScores(t, n, 0, 0, steady)
	}
	equal(t, "known", isKnown(n, h), false)
	equal(t, "absence", n.AccountOf(h.Public()).GetAbsence(), nil)
}

func TestAnOffenceOrAGoodbyeEndsAnExcuse(t *testing.T) {
	n := threeEqualHosts(t)
	cheat, leaver := n.Hosts[0], n.Hosts[1]
	accept(t, lease(n, cheat, 9))
	accept(t, lease(n, leaver, 9))
	settleScores(t, n, 0, 0, steady)
	accept(t, leaver.Leave())
	accept(t, cheat.Claim(steady, 0))
	n.Seal()
	accept(t, cheat.Open())
	n.Settle()
	equal(t, "the cheat's absence", n.AccountOf(cheat.Public()).GetAbsence(), nil)
	equal(t, "the leaver's absence", n.AccountOf(leaver.Public()).GetAbsence(), nil)
}

func TestExcusedWeightFollowsAChangeOfUnits(t *testing.T) {
	n := threeEqualHosts(t)
	accept(t, lease(n, n.Hosts[0], 40))
	for range 25 {
		settleScores(t, n, 0, steady)
	}
	orderChange(t, n, "cost", func(p *pb.Params) { p.Cost = 2 })
	settleScores(t, n, 0, steady/2)
	account := n.AccountOf(n.Hosts[0].Public())
	equal(t, "weights", [2]uint64{account.GetWeight(), account.GetAbsence().GetExcusedWeight()}, [2]uint64{0, steady / 2})
}

func TestExcusedWeightFollowsAChangeOfUnitsInAClassWithNoWeightLeft(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{steady}, Tune: func(p *pb.Params) { p.SmallBelow = 1 }})
	accept(t, lease(n, n.Hosts[0], 99))
	settleScores(t, n, steady)
	for n.Open().Table().Len() > 0 {
		n.Settle()
	}
	orderChange(t, n, "cost", func(p *pb.Params) { p.Cost = 2 })
	n.Settle()
	equal(t, "excused weight", n.AccountOf(n.Hosts[0].Public()).GetAbsence().GetExcusedWeight(), steady/2)
}

func TestLeasesAndPausesAreBounded(t *testing.T) {
	n := threeEqualHosts(t)
	h, stranger := n.Hosts[0], n.NewHost("stranger")
	wantRefusal(t, lease(n, stranger, 1), pb.Reason_REASON_NOT_FOUND)
	wantRefusal(t, lease(n, h, protocol.MaxLeaseEpochs+1), pb.Reason_REASON_MALFORMED)
	wantRefusal(t, stranger.Pause(1), pb.Reason_REASON_NOT_FOUND)
	wantRefusal(t, h.Pause(protocol.MaxPauseEpochs+1), pb.Reason_REASON_MALFORMED)
	accept(t, h.Pause(2))
	accept(t, h.Pause(2))
	for range 2 * protocol.PauseSpacing {
		wantRefusal(t, h.Pause(3), pb.Reason_REASON_LIMIT)
		settleScores(t, n, steady)
	}
	accept(t, h.Pause(protocol.MaxPauseEpochs))
}

func TestAPauseCannotBeTurnedIntoAGoodbye(t *testing.T) {
	n := threeEqualHosts(t)
	signed := n.Hosts[0].Goodbye(&pb.Goodbye{Epoch: 2, PauseUntil: 3})
	signed.PauseUntil = 0
	wantRefusal(t, n.Post(&pb.Command{Kind: &pb.Command_Goodbye{Goodbye: signed}}), pb.Reason_REASON_BAD_SIGNATURE)
}

func TestLeasingIsARightOfItsOwn(t *testing.T) {
	n := threeEqualHosts(t)
	for right, reason := range map[pb.Right]pb.Reason{pb.Right_RIGHT_LEASE: pb.Reason_REASON_UNSPECIFIED, pb.Right_RIGHT_HOLD: pb.Reason_REASON_WRONG_KEY} {
		key := protocol.Signer{Network: n.Operator.Network, Key: ledgertest.Key(right.String()), For: n.Operator.Public()}
		accept(t, n.Order(&pb.Order{Id: "grant " + right.String(), Grants: []*pb.Grant{{Key: key.SigningKey(), Rights: []pb.Right{right}}}}))
		order := key.Order(&pb.Order{Id: right.String(), Epoch: 2, SeenIndex: n.Open().Index(), Leases: []*pb.Lease{{Host: n.Hosts[0].Public(), Epochs: 1}}})
		equal(t, right.String(), pb.ReasonOf(n.Post(&pb.Command{Kind: &pb.Command_Order{Order: order}}).Err), reason)
	}
}

func TestALeasedHostKeepsItsPlace(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{2 * steady, steady}, Tune: func(p *pb.Params) { p.MaxClaims = 1 }})
	settleScores(t, n, 2*steady, 0)
	accept(t, lease(n, n.Hosts[0], 7))
	for range 8 {
		settleScores(t, n, 0, steady)
	}
	accept(t, n.Hosts[0].Claim(2*steady, 2*steady))
	accept(t, n.Hosts[1].Claim(steady, steady))
	n.Seal()
	equal(t, "its sealed score", n.Open().Standing(n.Hosts[0].Public()).GetScore(), 2*steady)
}

func TestAHostStakesEarningsForItsWorkAfterAChangeOfUnits(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	n, longer := threeEqualHosts(t), ledgertest.Params()
	covers := func(score uint64) bool {
		a := n.Open().Standing(n.Hosts[0].Public()).GetAccount()
		a.Earnings = a.GetBalance()
		return protocol.Capital(longer, a) >= protocol.Stake(longer, score)
	}
	longer.WorkMs *= 4
	accept(t, n.Order(&pb.Order{Id: "longer", Params: longer}))
	equal(t, "it stakes that before", covers(4*steady), false)
	settleScores(t, n, steady, steady, steady)
	equal(t, "it stakes for four times the units", covers(4*steady), true)
	settleScores(t, n, 4*steady, 4*steady, 4*steady)
	equal(t, "it stakes more afterwards", covers(5*steady), false)
}
