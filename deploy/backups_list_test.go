package deploy

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

func cautious(c *keepertest.Cluster) operator.Operator {
	o := c.AsOperator()
	o.Cautious = true
	return o
}

func TestAFeederWaitsForItsBackupWhileNoneIsListed(t *testing.T) {
	testmode.Full(t)
	for _, rules := range []uint32{protocol.Version6, protocol.Version} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			t.Parallel()
			d, feeds := newBackupDisk(t), true
			c := keepertest.New(t, keepertest.Options{From: keepertest.BooksOfRules(t, rules), Configure: func(_ uint64, config *keeper.Config) {
				if d.feedFrom(config); !feeds {
					config.Backup = nil
				}
			}})
			if rules == protocol.Version6 {
				forgetUnderRules6(t, c)
				get(0, c.AsOperator().ForgetBackup(t.Context(), ledger.UnopenedBackup))
			} else {
				get(0, c.AsOperator().ForgetBackup(t.Context(), listBackup(t, c)))
			}
			c.Play()
			awaitBackups(c, 0)
			d.fail()
			wantWithheld(t, "a debit that no backup has", debit(t, impatient(t, c, c.Network), "payout"))
			c.Stop(1)
			feeds = false
			c.Start(1)
			get(0, debit(t, c.AsOperator(), "payout"))
		})
	}
}

// forgetUnderRules6 leaves backup 0 in the place of the only one. It closes the list, or the feeder would list its backup again.
func forgetUnderRules6(t *testing.T, c *keepertest.Cluster) {
	id := awaitBackups(c, 1)[0].GetId()
	get(0, c.AsOperator().SetBackupsClosed(t.Context(), true))
	get(0, c.AsOperator().ForgetBackup(t.Context(), id))
}

func TestUnderRules6KeepersWithNoBackupWaitForTheSuccessorOfAForgottenOne(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	d := newBackupDisk(t)
	c := keepertest.New(t, keepertest.Options{Keepers: 5, From: keepertest.BooksOfRules(t, protocol.Version6), Configure: func(id uint64, config *keeper.Config) {
		if id == 1 {
			d.feedFrom(config)
		}
	}})
	c.Play()
	forgetUnderRules6(t, c)
	d.fail()
	wantWithheld(t, "a debit that no backup has", debit(t, impatient(t, c, c.Network), "payout"))
	d.down.Store(false)
	get(0, c.AsOperator().SetBackupsClosed(t.Context(), false))
	get(0, debit(t, c.AsOperator(), "payout"))
}

func TestTheLastBackupIsForgottenOnlyForASuccessorOrByForce(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	d := newBackupDisk(t)
	c := keepertest.New(t, keepertest.Options{Keepers: 5, Configure: func(id uint64, config *keeper.Config) {
		if id <= 2 {
			get(0, get(backup.OpenOrCreate(d.folder, "", config.Network, config.Genesis)).Close())
			d.feedFrom(config)
		}
	}})
	lost := listBackup(t, c)
	c.Stop(1)
	c.Stop(2)
	c.Leader()
	if err := cautious(c).ForgetBackup(t.Context(), lost); !errors.Is(err, operator.ErrNeedsForce) {
		t.Errorf("with no successor, it says %v", err)
	}
	d = newBackupDisk(t)
	get(0, get(backup.OpenOrCreate(d.folder, "", c.Network, c.Genesis)).Close())
	c.Start(1)
	c.Start(2)
	c.Until("the successor is fed", func() bool {
		known := c.Leader().GetBackups()
		return len(known) == 2 && len(known[0].GetFeeders())*len(known[1].GetFeeders()) == 0
	})
	get(0, cautious(c).ForgetBackup(t.Context(), lost))
	successor := awaitBackups(c, 1)[0].GetId()
	d.fail()
	atThird := c.AsOperator()
	atThird.Client = c.Client.At(3)
	wantWithheld(t, "a debit at a keeper that feeds none", debit(t, atThird, "payout"))
	get(0, c.AsOperator().ForgetBackup(t.Context(), successor))
	get(0, debit(t, atThird, "payout"))
}

func TestAnUpgradeFromRules6KeepsTheGateAndNamesALoneFeeder(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	d, ctx := newBackupDisk(t), t.Context()
	c := keepertest.New(t, keepertest.Options{Keepers: 3, From: keepertest.BooksOfRules(t, protocol.Version6), Configure: func(id uint64, config *keeper.Config) {
		if id == 1 {
			d.feedFrom(config)
		}
	}})
	id := awaitBackups(c, 1)[0].GetId()
	get(0, debit(t, c.AsOperator(), "under rules 6"))
	c.Until("only the backup stands in the way", func() bool {
		_, err := cautious(c).Activate(ctx, 0, time.Minute)
		if err == nil {
			t.Fatal("the rules were activated with no word of the backup")
		}
		return strings.HasPrefix(err.Error(), "no two keepers feed backup")
	})
	get(c.AsOperator().Activate(ctx, 0, time.Minute))
	c.Play()
	wantWithheld(t, "a debit on one keeper's word", debit(t, impatient(t, c, c.Network), "payout"))
	get(0, c.AsOperator().AddBackups(ctx, id, 1))
	get(0, debit(t, c.AsOperator(), "payout"))
	d.fail()
	wantWithheld(t, "a debit that the backup lacks", debit(t, impatient(t, c, c.Network), "next"))
}

func TestTheWaitForASuccessorOutlastsAnUpgradeAndEndsWithOne(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	d, ctx := newBackupDisk(t), t.Context()
	c := keepertest.New(t, keepertest.Options{From: keepertest.BooksOfRules(t, protocol.Version6), Configure: func(_ uint64, config *keeper.Config) { d.feedFrom(config) }})
	forgetUnderRules6(t, c)
	c.Until("the keeper says that its backup does not count", func() bool { return strings.Contains(c.Status(1).GetBackupTrouble(), "is closed") })
	c.Until("it is activated", func() bool {
		_, err := cautious(c).Activate(ctx, 0, time.Minute)
		return err == nil
	})
	c.Play()
	wantWithheld(t, "a debit", debit(t, impatient(t, c, c.Network), "payout"))
	if listBackup(t, c) == ledger.UnopenedBackup {
		t.Error("payments wait for backup 0")
	}
	get(0, debit(t, c.AsOperator(), "payout"))
}

func TestLinkedFoldersOfABackupStopNoPayment(t *testing.T) {
	testmode.Full(t)
	for _, name := range []string{"archive", "entries"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, d := withLostMounts(t, 1, 1)
			c.Play()
			awaitBackups(c, 1)
			c.Stop(1)
			link, volume := filepath.Join(d.folder, name), filepath.Join(t.TempDir(), "volume")
			get(0, errors.Join(os.Rename(link, volume+"-away"), os.Symlink(volume, link)))
			c.Start(1)
			c.Until("the status names the link", func() bool { return strings.Contains(c.Status(1).GetBackupTrouble(), link+" is a link") })
			get(0, os.Rename(volume+"-away", volume))
			c.Play()
			get(0, debit(t, c.AsOperator(), "payout"))
			c.Until("the backup has both epochs", func() bool { return len(get(filepath.Glob(filepath.Join(d.folder, "archive", "*.index")))) == 2 })
			c.Stop(1)
			if books := get(booksOf(t, d)); !hasOrder(books, "payout") {
				t.Errorf("the backup has the orders %v", books.GetOrders())
			}
		})
	}
}

func TestANewNetworksSecondBackupBeginsInAnEmptyFolder(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	disks := map[uint64]*backupDisk{1: newBackupDisk(t)}
	disks[2] = disks[1]
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		if d := disks[id]; d != nil {
			d.feedFrom(config)
		}
	}})
	c.Until("two keepers feed the first", func() bool {
		known := c.Leader().GetBackups()
		return len(known) == 1 && known[0].GetIndex() > 0
	})
	c.Stop(3)
	disks[3] = newBackupDisk(t)
	c.Start(3)
	c.Until("the third feeds its own", func() bool { return c.Status(3).GetFedBackup() != 0 })
}
