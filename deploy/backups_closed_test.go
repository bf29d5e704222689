package deploy

import (
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestNoKeeperAddsABackupToAClosedListAndOneThatTriesSaysSo(t *testing.T) {
	testmode.Full(t)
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
	get(0, c.AsOperator().ForgetBackup(t.Context(), ledger.UnopenedBackup))
	c.Play()
	c.Until("the keeper says that its backup does not count", func() bool { return strings.Contains(c.Status(1).GetBackupTrouble(), "is closed") })
	d.fail()
	wantWithheld(t, "a debit that no backup has", debit(t, impatient(t, c, c.Network), "payout"))
	c.Stop(1)
	feeds = false
	c.Start(1)
	get(0, debit(t, c.AsOperator(), "payout"))
}

// The list is closed so that the feeder cannot list its backup again. On an open one that takes a moment.
func TestKeepersWithNoBackupWaitForTheSuccessorOfAForgottenOne(t *testing.T) {
	testmode.Full(t)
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
	wantWithheld(t, "a debit that no backup has", debit(t, impatient(t, c, c.Network), "payout"))
	d.down.Store(false)
	get(c.AsOperator().SetBackupsClosed(t.Context(), false))
	get(0, debit(t, c.AsOperator(), "payout"))
}

func TestAKeeperSaysThatTheListHasNoPlaceForItsBackup(t *testing.T) {
	t.Parallel()
	d, boastsOf := newBackupDisk(t), new(atomic.Uint64)
	c := keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) {
		d.feedFrom(config)
		config.Backup = boastingBackup{config.Backup, new(atomic.Bool), boastsOf}
	}})
	awaitBackups(c, 1)
	for count := 1; count <= ledger.MaxBackups; count++ {
		c.Until("one more is listed", func() bool { return len(c.Status(1).GetBackups()) == count })
		boastsOf.Store(uint64(count))
		get(c.AsOperator().SetBackupsClosed(t.Context(), false)) // an order wakes the feeder
	}
	c.Until("the keeper says that its backup does not count", func() bool { return strings.Contains(c.Status(1).GetBackupTrouble(), "is full") })
}
