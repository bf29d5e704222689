package ledger_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// rowOf returns a host's row in the last settlement's weights, or nil, and the class that its proof shows.
func rowOf(t *testing.T, n *ledgertest.Net, h *ledgertest.Host) (*pb.WeightRow, *pb.ClassWeight) {
	t.Helper()
	p, err := n.Settled.(*ledger.View).Weights().Prove(protocol.Key(h.Public()))
	accept(t, ledger.Result{Err: err})
	return weights.OwnRow(p), p.GetTable().GetHead().GetClasses()[0]
}

func TestWeightsBeginWithTheFirstEpochOfRules7(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000, 1000}, Rules: protocol.Version6})
	n.Activate()
	equal(t, "the head of the epoch that activates them", n.Settled.Summary().GetWeights(), nil)
	workAndSettle(t, n, n.Hosts)
	equal(t, "rows", n.Settled.Summary().GetWeights().GetRows(), 2)
}

func TestARowHasItsOwnerAndTheKeyThatSignsNow(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{1000}, 4)})
	machine, leased, leaver := n.Hosts[0], n.Hosts[2], n.Hosts[3]
	owner := n.NewOwner("fleet", ledgertest.Funds)
	accept(t, owner.Give(owner.Adoption(machine, ledgertest.Funds)))
	workAndSettle(t, n, n.Hosts)

	next := machine.Successor("next")
	accept(t, owner.Give(ledgertest.Replacement(next)))
	accept(t, n.Order(&pb.Order{Id: "lease", Leases: []*pb.Lease{{Host: leased.Public(), Epochs: 9}}}))
	accept(t, leaver.Leave())
	workAndSettle(t, n, []*ledgertest.Host{next, n.Hosts[1]})

	account := n.AccountOf(machine.Public())
	want := &pb.WeightRow{Key: machine.Public(), Name: account.GetName(), Owner: owner.Public(), Signer: account.GetSigner(), Pace: 1000, Weight: 1000}
	if row, _ := rowOf(t, n, machine); !proto.Equal(row, want) || len(row.GetSigner()) == 0 {
		t.Errorf("the machine has the row %v, not %v", row, want)
	}
	row, class := rowOf(t, n, leased)
	equal(t, "a leased host's weight, without what it is excused", row.GetWeight(), 800)
	equal(t, "the total", class.GetTotalWeight(), 2800)
	row, _ = rowOf(t, n, leaver)
	equal(t, "the row of a host that left", row, nil)
}

func TestAPaceOnTrialHasItsOwnClassesSettingsAndNoWeight(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000, 1000, 0}})
	accept(t, n.SetClass("gpu", nil, func(p *pb.Params) { p.Trial, p.Cost = true, 3 }))
	workAndSettle(t, n, n.Hosts[:2])
	tester := n.Hosts[2]
	tester.Class = "gpu"
	// Its class ends with the epoch, and its account is back in the main one.
	accept(t, n.RetireClass("gpu"))
	workAndSettle(t, n, n.Hosts)

	row, class := rowOf(t, n, tester)
	if row.GetClass() != "gpu" || row.GetPace() != 1000 || row.GetWeight() != 0 || !class.GetTrial() || class.GetCost() != 3 || class.GetTotalWeight() != 0 {
		t.Errorf("it has the row %v in the class %v", row, class)
	}
}
