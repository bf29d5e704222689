package deploy

import (
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestNoKeeperAddsABackupToAClosedListAndOneThatTriesSaysSo(t *testing.T) {
	t.Parallel()
	d := newBackupDisk(t)
	feeds := true
	c := keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) {
		if d.feedFrom(config); !feeds {
			config.Backup = nil
		}
	}})
	c.Play()
	unwanted := awaitBackups(c, 1)[0]
	get(c.AsOperator().SetBackupsClosed(t.Context(), true))
	get(0, c.AsOperator().ForgetBackup(t.Context(), unwanted.GetId()))
	c.Play()
	c.Until("the keeper says that its backup does not count", func() bool { return strings.Contains(c.Status(1).GetBackupTrouble(), "is closed") })
	d.fail()
	wantWithheld(t, "a debit that no backup has", debit(t, impatient(t, c, c.Network), "payout"))
	c.Stop(1)
	feeds = false
	c.Start(1)
	get(0, debit(t, c.AsOperator(), "payout"))
}

// The list is closed so that it stays empty. An open one is empty only for a moment.
func TestKnownIssueKeepersWithNoBackupConfirmWhileNoneIsListed(t *testing.T) {
	t.Parallel()
	d := newBackupDisk(t)
	c := keepertest.New(t, keepertest.Options{Keepers: 5, Configure: func(id uint64, config *keeper.Config) {
		if id == 1 {
			d.feedFrom(config)
		}
	}})
	c.Play()
	forgotten := awaitBackups(c, 1)[0]
	get(c.AsOperator().SetBackupsClosed(t.Context(), true))
	get(0, c.AsOperator().ForgetBackup(t.Context(), forgotten.GetId()))
	d.fail()
	err := debit(t, c.AsOperator(), "payout")
	knownbug.Want(t, err != nil, "a debit that no backup has gives %v", err)
}
