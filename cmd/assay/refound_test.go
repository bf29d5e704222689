package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// copyBeforeADebit returns a backup that lacks the network's last order, and the data folder of its stopped keeper.
func copyBeforeADebit(t *testing.T) (folder, data string) {
	t.Helper()
	c, data := withDataOnDisk(t, 1)
	folder = filepath.Join(t.TempDir(), "backup")
	expectOn(t, c, keeperCommand(), 0, "holds 0 settled", "backup", "--data", data, folder)
	expectOn(t, c, debitCommand(), 0, "1 debited now", "--id", "last-debit", "--deposit", "host-0", "7")
	c.Stop(1)
	return folder, data
}

func TestARefoundingNamesTheOrdersThatASurvivorDoesNotKnowToBeCommitted(t *testing.T) {
	t.Parallel()
	folder, data := copyBeforeADebit(t)
	if _, report, err := (remains{backup: folder, survivors: []string{data}}).succeed(t.Context()); err != nil || !strings.Contains(report, "last-debit") {
		t.Errorf("it says %q (%v)", report, err)
	}
}

func TestKnownIssueARefoundingCarriesOutADoubtfulOrder(t *testing.T) {
	t.Parallel()
	folder, data := copyBeforeADebit(t)
	_, report, err := remains{backup: folder, survivors: []string{data}}.succeed(t.Context())
	knownbug.Want(t, err != nil || !strings.Contains(report, "may have refused"), "it goes on: %s", report)
}

// snapshotBeforeADebit returns a copy of a listed backup that lacks the network's last order, and the record's time when it was taken.
func snapshotBeforeADebit(t *testing.T) (snapshot string, taken time.Time) {
	t.Helper()
	c, folder := withListedBackup(t)
	expectOn(t, c, debitCommand(), 0, "debited now", "--id", "first-debit", "--deposit", "host-0", "7")
	taken, snapshot = time.UnixMilli(c.Leader().GetNow()), t.TempDir()
	c.Stop(1)
	noError(t, os.CopyFS(snapshot, os.DirFS(folder)))
	c.Start(1)
	expectOn(t, c, debitCommand(), 0, "debited now", "--id", "last-debit", "--deposit", "host-0", "9")
	return snapshot, taken
}

func TestAnOlderCopyOfTheBackupFoundsNoNetwork(t *testing.T) {
	t.Parallel()
	snapshot, taken := snapshotBeforeADebit(t)
	found := func(later time.Duration) (string, error) {
		return outputOf(initCommand(), "--dir", t.TempDir(), "--force", "--from-backup", snapshot, "--ended", taken.Add(later).Format(time.RFC3339), "--deal", "127.0.0.1:7410")
	}
	if _, err := found(time.Minute); err == nil || !strings.Contains(err.Error(), "older copy") {
		t.Errorf("if the network went on for a minute, init says %v", err)
	}
	if said, err := found(0); err != nil || !strings.Contains(said, "Payments waited") {
		t.Errorf("if it ended then, init says %q (%v)", said, err)
	}
	yesterdays := backup.Books{Awaited: true, Checkpoint: &pb.Checkpoint{Stamp: time.Now().AddDate(0, 0, -1).UnixMilli()}}
	if (remains{}).checkReach(yesterdays) == nil {
		t.Error("without --ended, yesterday's copy is taken")
	}
}

func TestKnownIssueACopyOfTheLastSecondsFoundsANetwork(t *testing.T) {
	t.Parallel()
	snapshot, taken := snapshotBeforeADebit(t)
	_, report, err := remains{backup: snapshot, ended: taken.Add(time.Second)}.succeed(t.Context())
	knownbug.Want(t, err != nil, "a copy that lacks a confirmed debit is taken: %s", report)
}

func TestNoTokenOutlivesItsNetwork(t *testing.T) {
	a := &pb.Account{Tokens: []*pb.Token{{Machines: 1}}}
	if ended := endTokens(&pb.Checkpoint{Accounts: []*pb.Account{{}, a}}); ended != 1 || len(a.GetTokens()) > 0 {
		t.Errorf("%d tokens ended, and the owner is {%v}", ended, a)
	}
}

func withListedBackup(t *testing.T) (*keepertest.Cluster, string) {
	t.Helper()
	folder := filepath.Join(t.TempDir(), "backup")
	stream := &backup.Stream{Folder: folder}
	c, _ := withDataOnDisk(t, 1, func(config *keeper.Config) {
		stream.Data, stream.Network, stream.Genesis = config.Data.Path(""), config.Network, config.Genesis
		config.Backup = stream
	})
	c.Until("the backup is listed", func() bool {
		listed := c.Leader().GetBackups()
		return len(listed) == 1 && listed[0].GetId() > 0
	})
	return c, folder
}

func TestARepeatedRetirementWaitsForTheBackup(t *testing.T) {
	t.Parallel()
	c, folder := withListedBackup(t)
	expectOn(t, c, classCommand(), 0, "", "add", "old")
	noError(t, os.Rename(folder, folder+"-away"))
	for range 2 {
		expectOn(t, c, classCommand(), exitUnavailable, "a backup lacks it", "retire", "old")
	}
	noError(t, os.Rename(folder+"-away", folder))
	expectOn(t, c, classCommand(), 0, "", "retire", "old")
}
