package upgrade_test

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/record/audit"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func openReleasedBackup(t *testing.T, format uint32) *backup.Backup {
	b, err := backup.Open(unpackFolder(t, format, "backup"))
	check(t, err)
	t.Cleanup(func() { check(t, b.Close()) })
	return b
}

func TestAReleasedBackupExportsAsBefore(t *testing.T) {
	eachFormat(t, func(t *testing.T, format uint32) {
		b, answers := openReleasedBackup(t, format), unpackFolder(t, format, "answers")
		check(t, b.Verify(t.Context()))
		expectReleasedExport(t, exportBytes(t, b.Export(1, false)), filepath.Join(answers, "pruned", epochName(1)))
		expectReleasedExport(t, exportBytes(t, b.Export(2, true)), filepath.Join(answers, "exports", epochName(2)))
	})
}

func TestAReleasedBackupRestoresAKeeper(t *testing.T) {
	eachFormat(t, func(t *testing.T, format uint32) {
		s, b := unpackPhase(t, format, "waiting"), openReleasedBackup(t, format)
		check(t, os.RemoveAll(s.layout.Data(2)))
		check(t, b.Restore(t.Context(), s.layout.Data(2), get(client.ReadNetwork(s.layout.Network()))))
		n := startKeepers(t, s.layout, s.atMs)
		// All three have just started, and two disks alone make no quorum until they are vouched for.
		n.vouch(1)
		n.vouch(3)
		n.awaitUpgrade()
		n.expectReleasedAnswers(format)
	})
}

func TestAReleasedBackupFoundsANetwork(t *testing.T) {
	eachFormat(t, func(t *testing.T, format uint32) {
		s, answers := unpackPhase(t, format, "waiting"), unpackFolder(t, format, "answers")
		founded := found(t, get(openReleasedBackup(t, format).Checkpoint()))
		n := startKeepers(t, founded.Layout, s.atMs)
		for _, path := range glob(answers, "accounts", "*") {
			old := readMessage(path, new(pb.Account))
			got := get(n.client.GetAccount(n.ctx, &pb.GetAccountRequest{Host: old.GetName()})).GetAccount()
			if got.GetBalance()+got.GetBond() != old.GetBalance()+old.GetBond()+old.GetUnpaid() || got.GetWeight() != old.GetWeight() {
				t.Errorf("an account is %v, and was %v", got, old)
			}
		}
		n.startHosts(s.layout.Hosts())
		n.release()
		n.settle(1)
		n.expectAllAccepted(1)
		n.expectStatementsAddUp(1)
		cleanAudit(t, n.saveExports(1, true), audit.Options{Network: n.Network})
	})
}

func TestANetworkFoundedFromAnOldBackupHasTheEarningsOfItsStatements(t *testing.T) {
	eachFormat(t, func(t *testing.T, format uint32) {
		s, b := unpackPhase(t, format, "waiting"), openReleasedBackup(t, format)
		last := get(b.Checkpoint())
		start := operator.Succeeding(last)
		check(t, start.Recall(t.Context(), b, last))
		got := map[string]int64{}
		for _, a := range start.Accounts {
			if a.GetEarnings() > 0 {
				got[string(a.GetKey())] = int64(a.GetEarnings())
			}
		}
		n := startKeepers(t, s.layout, s.atMs)
		n.awaitUpgrade()
		if want := n.unpaidByStatements(); len(want) == 0 || !maps.Equal(got, want) {
			t.Errorf("the earnings are %x, and the statements show %x", got, want)
		}
	})
}

func TestAReleasedBackupGoesOnUnderTheNewRules(t *testing.T) {
	eachFormat(t, func(t *testing.T, format uint32) {
		s, b := unpackPhase(t, format, "validation"), openReleasedBackup(t, format)
		n := startKeepers(t, s.layout, s.atMs)
		n.startHosts(s.layout.Hosts())
		n.settle(openEpoch)
		n.await("the backup has the upgraded epoch", func(*pb.GetStatusResponse) bool {
			check(t, b.Update(n.ctx, s.layout.Data(1), 1))
			return b.Epoch == openEpoch
		})
		check(t, b.Verify(t.Context()))
		if string(exportBytes(t, b.Export(openEpoch, true))) != string(exportBytes(t, n.client.Export(n.ctx, openEpoch))) {
			t.Error("the backup's export differs from the keepers'")
		}
	})
}

// found makes a network of one keeper from another's last state, as `assay init --from-backup` does.
func found(t *testing.T, last *pb.Checkpoint) *setup.Dealt {
	dealt, err := setup.Deal(t.TempDir(), setup.Plan{
		Name: "successor", Keepers: []setup.Addresses{{API: "keeper.example:7400", Peer: "keeper.example:7401"}},
		Genesis: func(roster *pb.Roster) (*pb.Checkpoint, error) {
			return operator.Succeeding(last).Genesis(roster, t.TempDir())
		},
	})
	check(t, err)
	return dealt
}
