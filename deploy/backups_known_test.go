package deploy

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// withBoastingFeeder returns three keepers, of which the first alone feeds a backup, and the ID of which that keeper boasts.
func withBoastingFeeder(t *testing.T, d *backupDisk) (*keepertest.Cluster, *atomic.Uint64) {
	boastsOf := new(atomic.Uint64)
	return keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		if id == 1 {
			d.feedFrom(config)
			config.Backup = boastingBackup{config.Backup, new(atomic.Bool), boastsOf}
		}
	}}), boastsOf
}

func TestKnownIssueALoneFeederReleasesAPaymentEarly(t *testing.T) {
	t.Parallel()
	d := newBackupDisk(t)
	c, boastsOf := withBoastingFeeder(t, d)
	boastsOf.Store(awaitBackups(c, 1)[0].GetId())
	d.fail()
	err := debit(t, impatient(t, c, c.Network), "payout")
	knownbug.WantByChance(t, err != nil, "a debit that the backup lacks gives %v", err)
}

func TestKnownIssueAKeeperInventsABackup(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const invented = 17
	c, boastsOf := withBoastingFeeder(t, newBackupDisk(t))
	awaitBackups(c, 1)
	boastsOf.Store(invented)
	_ = debit(t, impatient(t, c, c.Network), "payout") // it wakes the feeder, and waits for its word
	listed := c.Leader().GetBackups()
	knownbug.WantByChance(t, len(listed) == 1, "payments wait for %v", listed)
}

func TestKnownIssueAFeederSpoilsItsBackup(t *testing.T) {
	t.Parallel()
	c, volume := withLostMounts(t, 3, 3)
	get(0, debit(t, c.AsOperator(), "payout"))
	for id := range uint64(3) {
		c.Stop(id + 1)
	}
	// The last feeder does this with its own right to prune.
	for _, piece := range get(filepath.Glob(filepath.Join(volume.folder, "entries", "*.entries"))) {
		get(0, os.Remove(piece))
	}
	b := get(backup.Open(volume.folder))
	defer b.Close()
	books, err := b.Books(t.Context())
	knownbug.Want(t, err != nil || len(books.GetOrders()) > 0, "the backup lacks a confirmed debit, and shows no damage")
}
