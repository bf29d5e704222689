package operator

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestASuccessorLocksNoBondThatWasFree(t *testing.T) {
	// So it is when all hosts have left, and the table stands.
	old := &pb.Account{Key: protocol.Signer{Key: ledgertest.Key("host")}.Public(), Weight: 1000, Balance: 229_000}
	last := &pb.Checkpoint{Version: protocol.Version, Params: ledgertest.Params(), Accounts: []*pb.Account{old}}
	genesis, err := Succeeding(last).Genesis(ledgertest.Roster(1, 3), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if a := genesis.GetAccounts()[0]; a.GetBalance() != old.GetBalance() || a.GetBond() != 0 || a.GetWeight() != old.GetWeight() {
		t.Errorf("the account is %v, and was %v", a, old)
	}
}

func TestAMachinesLostOffenceIsMadeGoodAsItWasSettled(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256, 256, 256}})
	owner, machine := n.NewOwner("acme", 1000), n.Hosts[2]
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(owner.Give(owner.Adoption(machine, 100_000)).Err)
	must(n.Order(&pb.Order{Id: "earlier rewards", Earnings: true, Transfers: []*pb.Transfer{{Host: owner.Public(), Credit: 50_000}}}).Err)
	start := Succeeding(n.Settle().After())
	must(machine.Claim(256, 0).Err)
	n.Seal()
	must(machine.Open().Err)
	lost := machine.In(n.Settle()).GetPayout()
	wantOwner, wantMachine := n.AccountOf(owner.Public()), n.AccountOf(machine.Public())

	must(start.EndWeight(machine.Name))
	var err error
	n.Genesis, err = start.Genesis(n.Genesis.GetRoster(), t.TempDir())
	must(err)
	n.Start("successor")
	must(n.Order(&pb.Order{Id: "burn", Transfers: []*pb.Transfer{{Host: owner.Public(), Debit: lost.GetFee() + lost.GetBurnt()}}}).Err)
	for _, want := range []*pb.Account{wantOwner, wantMachine} {
		got := n.AccountOf(want.GetKey())
		if lost.GetBurnt() == 0 || protocol.Total(got) != protocol.Total(want) || got.GetEarnings() != want.GetEarnings() || got.GetAllowance() != want.GetAllowance() {
			t.Errorf("after a burn of %d the account is %v, and was %v", lost.GetBurnt(), got, want)
		}
	}
}

func TestASecondRefoundingKnowsOfTheFirstOnesBackPayUntilAnEpochSettles(t *testing.T) {
	old := &pb.Account{Key: protocol.Signer{Key: ledgertest.Key("host")}.Public(), Weight: 1000, Balance: 229_000, Unpaid: 9000}
	last := &pb.Checkpoint{Version: protocol.Version2, Epoch: 5, Params: ledgertest.Params(), Accounts: []*pb.Account{old}}
	genesis, err := Succeeding(last).Genesis(ledgertest.Roster(1, 3), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, epoch := range []uint64{1, 2} {
		if genesis.Epoch = epoch; Succeeding(genesis).InheritsBackPay != (epoch == 1) {
			t.Errorf("a refounding before epoch %d settles is wrong about the back pay", epoch)
		}
	}
}
