package operator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestARefoundingBeginsAnOwnersDelayAgainAndDropsTheOperatorsKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delayMs = 5000
		key := func(label string) []byte { return protocol.Signer{Key: ledgertest.Key(label)}.Public() }
		overdue := &pb.Recovery{Key: &pb.RecoveryKey{Key: key("recovery"), DelayMs: delayMs, Index: 900}, TakeoverAt: 1}
		last := &pb.Checkpoint{
			Version: protocol.Version, Params: ledgertest.Params(), Recovery: overdue,
			Grants:   []*pb.Grant{{Key: key("clerk"), Rights: []pb.Right{pb.Right_RIGHT_HOLD}}},
			Accounts: []*pb.Account{{Key: key("owner"), Signer: key("second"), Nonce: 2, Recovery: overdue}, {Key: key("host"), Weight: 1000}},
		}
		genesis, err := Succeeding(last).Genesis(ledgertest.Roster(1, 3), t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		want := proto.CloneOf(last.GetAccounts()[0])
		want.Recovery.Key.Index, want.Recovery.TakeoverAt = 0, time.Now().UnixMilli()+delayMs
		isWanted := func(a *pb.Account) bool { return proto.Equal(a, want) }
		if !slices.ContainsFunc(genesis.GetAccounts(), isWanted) || genesis.GetGrants() != nil || genesis.GetRecovery() != nil {
			t.Errorf("the genesis is %v", genesis)
		}
	})
}
