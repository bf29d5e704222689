package ledger_test

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestBeforeRules7TheListOfBackupsOnlyMovesOnAndOutlastsItsEpoch(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}, Rules: protocol.Version6})
	say := func(id, index uint64) {
		n.Log(&pb.Command{Kind: &pb.Command_Backup{Backup: &pb.Backup{Id: id, Keeper: 1, Index: index}}})
	}
	want := func(list string) {
		t.Helper()
		var got string
		for _, b := range n.Open().Backups() {
			got += fmt.Sprintf("%d@%d ", b.GetId(), b.GetIndex())
		}
		if got != list {
			t.Errorf("the backups are %q, want %q", got, list)
		}
	}
	say(ledger.UnopenedBackup, 0)
	want("0@0 ")
	say(9, 2)
	say(9, 1)
	say(9, n.Open().Index()+100)
	say(ledger.UnopenedBackup, 0)
	want("9@2 ")
	for id := uint64(1); id <= 8; id++ {
		say(id, 1)
	}
	accept(t, n.Order(&pb.Order{Id: "forget", ForgetBackup: new(uint64(3))}))
	n.Settle()
	want("1@1 2@1 4@1 5@1 6@1 7@1 9@2 ")

	// Once the list is closed, a keeper cannot bring back what it invented, and no older order opens it.
	older := orderBy(n, n.Operator, &pb.Order{CloseBackups: new(false)})
	accept(t, n.Order(&pb.Order{Id: "close", CloseBackups: new(true)}))
	wantRefusal(t, n.Post(older), pb.Reason_REASON_CONFLICT)
	n.Settle()
	say(3, 1)
	say(9, 5)
	want("1@1 2@1 4@1 5@1 6@1 7@1 9@5 ")
	accept(t, n.Order(&pb.Order{Id: "open", CloseBackups: new(false)}))
	say(3, 1)
	want("1@1 2@1 3@1 4@1 5@1 6@1 7@1 9@5 ")
}

func TestUnderRules6TheLastBackupLeavesItsPlaceToASuccessor(t *testing.T) {
	for rules, waits := range map[uint32]bool{protocol.Version5: false, protocol.Version6: true} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}, Rules: rules})
		waitsWithout := func(id uint64) bool {
			accept(t, n.Order(&pb.Order{Id: fmt.Sprint(n.Open().Index()), ForgetBackup: &id}))
			n.Settle()
			return len(n.Open().ListedBackups()) > 0
		}
		equal(t, "waits after forgetting an unlisted one", waitsWithout(9), false)
		n.Log(&pb.Command{Kind: &pb.Command_Backup{Backup: &pb.Backup{Id: 9, Keeper: 1, Index: 1}}})
		equal(t, "waits after forgetting the last", waitsWithout(9), waits)
		equal(t, "waits after a repeat", waitsWithout(9), waits)
		equal(t, "waits after forgetting its place", waitsWithout(ledger.UnopenedBackup), false)
	}
}
