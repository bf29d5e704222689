package operator

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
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
