package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAKeeperMendsItsBackupBeforeItConfirmsADebit(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, folder := withListedBackup(t)
	genesis := filepath.Join(folder, "genesis.bin")
	noError(t, os.Remove(genesis))
	c.Until("the debit is confirmed", func() bool {
		_, err := outputOf(debitCommand(), "--network", c.Layout.Network(), "--id", "paid", "--deposit", "host-0", "7")
		return err == nil
	})
	_, err := os.Stat(genesis)
	noError(t, err)
}

// foundFeeding starts one keeper, and returns its data folder. At each start it feeds the folder, unless that is then "".
func foundFeeding(t *testing.T, folder *string) (*keepertest.Cluster, string) {
	t.Helper()
	return foundWithDataOnDisk(t, keepertest.Options{}, 1, func(config *keeper.Config) {
		config.Backup = nil
		if *folder != "" {
			config.Backup = &backup.Stream{Folder: *folder, Data: config.Data.Path(""), Network: config.Network, Genesis: config.Genesis}
		}
	})
}

func TestTheWordOfAKeeperThatFeedsNoMoreListsNoBackup(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "backup")
	c, _ := foundFeeding(t, &folder)
	c.Until("the record has its word", func() bool { return len(c.Leader().GetBackups()) == 1 })
	c.Stop(1)
	folder = ""
	c.Start(1)
	status := &pb.NetworkStatus{Ready: true, Keepers: []*pb.NetworkStatus_Report{{Keeper: 1, Status: c.Leader()}}}
	if notes := strings.Join(backupNotes(status), "\n"); !strings.HasPrefix(notes, "This network has no backup") {
		t.Errorf("the status says %q", notes)
	}
	expectOn(t, c, backupsCommand(), 0, "No backup is listed", "close")
}

func TestAKeeperThatIsLeavingStillFeedsItsBackup(t *testing.T) {
	t.Parallel()
	feeder := &pb.GetStatusResponse{
		FedBackup: 9, Backups: []*pb.Backup{{Id: 9, Feeders: []uint64{1, 2}, Stamp: 1}},
		Epoch: &pb.Epoch{Version: protocol.Version7}, Roster: &pb.Roster{Keepers: []*pb.Keeper{{Id: 1}, {Id: 2}}},
	}
	status := &pb.NetworkStatus{
		Ready:   true,
		Keepers: []*pb.NetworkStatus_Report{{Keeper: 2, Status: feeder}, {Keeper: 3}},
		Leaving: []*pb.NetworkStatus_Report{{Keeper: 1, Status: feeder}},
	}
	if notes := strings.Join(backupNotes(status), "\n"); !strings.HasPrefix(notes, "Backup 9, fed by keepers 1, 2, has 0 settled epochs") {
		t.Errorf("the status says %q", notes)
	}
}

func TestALostBackupIsReplacedInItsPlace(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "backup")
	c, data := foundFeeding(t, &folder)
	noError(t, c.AsOperator().AddBackups(t.Context(), 0, 0))
	lost := strconv.FormatUint(c.Leader().GetBackups()[0].GetId(), 10)
	c.Stop(1)
	noError(t, os.RemoveAll(folder))
	c.Start(1)
	c.Leader()
	expectOn(t, c, keeperCommand(), exitBadInput, "--replaces "+lost, "backup", "--data", data, folder)
	expectOn(t, c, keeperCommand(), 0, "holds 0 settled", "backup", "--data", data, "--replaces", lost, folder)
	c.Until("its successor is fed", func() bool { return len(c.Leader().GetBackups()) == 2 })
	expectOn(t, c, backupsCommand(), 0, "Payments wait for backup", "forget", lost)
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "paid", "--deposit", "host-0", "7")
}
