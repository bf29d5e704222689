package operator

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestASuccessorKeepsBondsAndEarnings(t *testing.T) {
	// Its weight is far above what its bond covers, as after a founding with weights in other units.
	old := &pb.Account{Key: protocol.Signer{Key: ledgertest.Key("host")}.Public(), Weight: 50_000, Balance: 99_000, Bond: 30_000, Earnings: 29_000}
	last := &pb.Checkpoint{Version: protocol.Version, Params: ledgertest.Params(), Accounts: []*pb.Account{old}}
	genesis, err := Succeeding(last).Genesis(ledgertest.Roster(1, 3), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if a := genesis.GetAccounts()[0]; a.GetBalance() != old.GetBalance() || a.GetBond() != old.GetBond() || a.GetEarnings() != old.GetEarnings() {
		t.Errorf("the account is %v, and was %v", a, old)
	}
}

func TestASuccessorKeepsTheUnitsOfItsWeights(t *testing.T) {
	old := &pb.Account{Key: protocol.Signer{Key: ledgertest.Key("host")}.Public(), Weight: 1000, Balance: 99_000}
	origin := &pb.TableOrigin{Params: ledgertest.Params()}
	start := Succeeding(&pb.Checkpoint{Version: protocol.Version, Params: origin.GetParams(), TableOrigin: origin, Accounts: []*pb.Account{old}})
	start.Params.Cost *= 2
	genesis, err := start.Genesis(ledgertest.Roster(1, 3), t.TempDir())
	if err != nil || genesis.GetTableOrigin().GetParams().GetCost() != ledgertest.Params().GetCost() {
		t.Errorf("the origin is {%v} (%v)", genesis.GetTableOrigin(), err)
	}
}

func TestAFormerHostsKeyBecomesNoOwnerInASuccessor(t *testing.T) {
	// One key in 4,096 of an earlier release has the owners' mark.
	for _, marked := range []bool{false, true} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}})
		former := protocol.Signer{Key: protocol.DeriveKey([]byte("former"), marked)}
		last := n.Genesis
		last.Accounts = append(last.Accounts, &pb.Account{Key: former.Public(), Balance: ledgertest.Funds, WeightedEpoch: 7})
		var err error
		if n.Genesis, err = Succeeding(last).Genesis(last.GetRoster(), t.TempDir()); err != nil {
			t.Fatal(err)
		}
		n.Start("successor")
		thief := n.NewOwner("unused", 1)
		thief.Key = former.Key
		order := thief.Adoption(n.NewHost("fresh"), ledgertest.Funds/2)
		order.Consent.Approver, order.Consent.Approval = nil, nil
		if err := thief.Give(order).Err; pb.ReasonOf(err) != pb.Reason_REASON_WRONG_KEY {
			t.Errorf("an adoption by the key %x gives %v", former.Public(), err)
		}
	}
}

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

func TestASuccessorHasTheOpenEpochsAdoptionAndRefundsItsClaims(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256, 256}})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	owner, machine := n.NewOwner("acme", ledgertest.Funds), n.Hosts[0]
	later := machine.Successor("later key")
	must(owner.Give(owner.Adoption(machine, ledgertest.Funds)).Err)
	must(owner.Give(&pb.OwnerOrder{Machine: machine.Public(), NewSigner: keys.Public(later.Key)}).Err)
	unstaked := n.AccountOf(machine.Public())
	must(later.Claim(256, 256).Err)
	n.Seal()

	var err error
	n.Genesis, err = Succeeding(n.Ledger.Books()).Genesis(n.Genesis.GetRoster(), t.TempDir())
	must(err)
	n.Genesis.HoldEpoch = 0
	n.Start("successor")
	if got := n.AccountOf(machine.Public()); !proto.Equal(got, unstaked) {
		t.Errorf("the machine is %v, and was %v before its claim", got, unstaked)
	}
	// Its first key is not needed, and can do nothing.
	must(machine.Successor("later key").Claim(256, 256).Err)
	if err := machine.Leave().Err; pb.ReasonOf(err) != pb.Reason_REASON_WRONG_KEY {
		t.Errorf("the first key's goodbye gives %v", err)
	}
}
