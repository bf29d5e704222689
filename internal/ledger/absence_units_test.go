package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestLeasedHostsComeBackAtFullPayUnderAnotherPuzzle(t *testing.T) {
	testmode.Full(t)
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{steady, steady, steady}, Tune: func(p *pb.Params) { p.SmallBelow = 1 }})
	accept(t, lease(n, n.Hosts[0], 99))
	accept(t, lease(n, n.Hosts[1], 99))
	settleScores(t, n, steady, steady, steady)
	for n.Open().Table().Len() > 0 {
		n.Settle()
	}
	orderChange(t, n, "puzzle", otherPuzzle)

	const faster = 8 * steady
	percents := func(scores ...uint64) (paid [3]uint64) {
		e := settleScores(t, n, scores...)
		for i := range scores {
			p := n.Hosts[i].In(e).GetPayout()
			paid[i] = 100 * p.GetReward() / p.GetEarned()
		}
		return paid
	}
	equal(t, "pay of the first to return", percents(faster), [3]uint64{100})
	waiting := &pb.Account{Balance: 1 << 40, Earnings: 1 << 40, Absence: n.AccountOf(n.Hosts[1].Public()).GetAbsence()}
	equal(t, "what the second would stake of its earnings", protocol.Capital(n.Open().Summary().GetParams(), waiting), 1<<40)
	equal(t, "pay with the second, and with one that had no lease", percents(faster, faster, faster), [3]uint64{100, 100, 80})
	equal(t, "pay once the first has doubled its pace", percents(2*faster, faster), [3]uint64{90, 100})
}

func TestAHostThatReturnsAsThePuzzleChangesKeepsItsPay(t *testing.T) {
	testmode.Full(t)
	n := threeEqualHosts(t)
	const away = 7
	accept(t, lease(n, n.Hosts[0], away-1))
	for range away {
		settleScores(t, n, 0, steady, steady)
	}
	orderChange(t, n, "puzzle", otherPuzzle)
	for back := range 3 {
		e := settleScores(t, n, steady, steady, steady)
		equal(t, "paces are capped", e.Summary().GetPacesCapped(), back == 0)
		if p := n.Hosts[0].In(e).GetPayout(); p.GetReward() < p.GetEarned()*998/1000 {
			t.Fatalf("%d epochs after its return it has {%v}", back, p)
		}
	}
}

func TestHostsComeBackAtFullPayToATableThatOnlyStood(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{steady}, Tune: func(p *pb.Params) { p.MinScore = steady }})
	const away = 20
	accept(t, lease(n, n.Hosts[0], away))
	settleScores(t, n, steady)
	for range away {
		n.Settle()
	}
	equal(t, "the table stands", n.Open().Summary().GetCarriedEpochs() > 0, true)
	for back := range 3 {
		if p := n.Hosts[0].In(settleScores(t, n, steady)).GetPayout(); p.GetReward() < p.GetEarned()*998/1000 {
			t.Fatalf("%d epochs after its return it has {%v}", back, p)
		}
	}
}
