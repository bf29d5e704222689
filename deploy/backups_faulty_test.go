package deploy

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// boastingBackup, once it is given an ID, says that that backup has the whole log, and writes nothing.
type boastingBackup struct {
	backups.Target
	*boast
}

// boast has the ID of the backup that a keeper is to boast of, and the last entry that it has boasted of.
type boast struct{ id, index atomic.Uint64 }

func (b boastingBackup) Append(ctx context.Context, log backups.Log, listed backups.Listed) (*pb.Backup, error) {
	if id := b.id.Load(); id != 0 {
		b.index.Store(log.End)
		return &pb.Backup{Id: id, Index: log.End}, nil
	}
	return b.Target.Append(ctx, log, listed)
}

// withBoastingFeeder returns keepers of which the first few feed a backup, and the boast of keeper 1.
func withBoastingFeeder(t *testing.T, d *backupDisk, options keepertest.Options, feeders uint64) (*keepertest.Cluster, *boast) {
	boastsOf := new(boast)
	options.Configure = func(id uint64, config *keeper.Config) {
		if id <= feeders {
			d.feedFrom(config)
		}
		if id == 1 {
			config.Backup = boastingBackup{config.Backup, boastsOf}
		}
	}
	return keepertest.New(t, options), boastsOf
}

// awaitWordOfKeeper1 gives an order, which wakes the feeders, and waits until that keeper's last word names a backup.
func awaitWordOfKeeper1(t *testing.T, c *keepertest.Cluster, id uint64) {
	_ = debit(t, impatient(t, c, c.Network), "first") // it may be withheld
	c.Until("the record has the word", func() bool {
		return slices.ContainsFunc(c.Leader().GetBackups(), func(b *pb.Backup) bool { return b.GetId() == id && slices.Contains(b.GetFeeders(), 1) })
	})
}

func TestOneFaultyKeepersWordOnABackupReleasesNoPayment(t *testing.T) {
	testmode.Full(t)
	for name, c := range map[string]struct {
		keepers int
		feeders uint64
		rules   uint32
	}{
		"two of two": {2, 2, protocol.Version}, "two of three": {3, 2, protocol.Version}, "three of five": {5, 3, protocol.Version},
		"two of six": {6, 2, protocol.Version}, "two of seven": {7, 2, protocol.Version}, "three of five under rules 6": {5, 3, protocol.Version6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newBackupDisk(t)
			cluster, boastsOf := withBoastingFeeder(t, d, keepertest.Options{Keepers: c.keepers, From: keepertest.BooksOfRules(t, c.rules)}, c.feeders)
			for id := range c.feeders {
				cluster.Until("it has fed the backup", func() bool { return cluster.Status(id+1).GetFedBackup() != 0 })
			}
			if c.rules >= protocol.Version7 {
				get(0, cluster.AsOperator().AddBackups(t.Context(), 0, 0))
			}
			boastsOf.id.Store(awaitBackups(cluster, 1)[0].GetId())
			d.fail()
			wantWithheld(t, "a debit", debit(t, impatient(t, cluster, cluster.Network), "second"))
			cluster.Until("the record has the false word", func() bool {
				leader := cluster.Leader()
				return boastsOf.index.Load() >= leader.GetBookedIndex() && leader.GetApplied() > boastsOf.index.Load()
			})
			wantWithheld(t, "its repeat, once the record has the false word,", debit(t, impatient(t, cluster, cluster.Network), "second"))
			d.down.Store(false)
			get(0, debit(t, cluster.AsOperator(), "second"))
		})
	}
}

func TestOneFaultyLoneFeederReleasesNoPaymentEarly(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	d := newBackupDisk(t)
	c, boastsOf := withBoastingFeeder(t, d, keepertest.Options{Keepers: 3}, 1)
	c.Until("it has fed the backup", func() bool { return c.Status(1).GetFedBackup() != 0 })
	id := c.Status(1).GetFedBackup()
	// The command lists none that has one feeder, unless it is told to trust that.
	now := get(c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest)))
	order := &pb.Order{Id: "list", Epoch: 1, SeenIndex: now.GetIndex(), ListBackups: []*pb.ListedBackup{{Id: id}}}
	get(c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(order)}))
	boastsOf.id.Store(id)
	d.fail()
	awaitWordOfKeeper1(t, c, id)
	wantWithheld(t, "a debit that the backup lacks", debit(t, impatient(t, c, c.Network), "payout"))
}

func TestOneFaultyKeeperInventsNoBackup(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const invented = 17
	c, boastsOf := withBoastingFeeder(t, newBackupDisk(t), keepertest.Options{Keepers: 3}, 3)
	sound := listBackup(t, c)
	boastsOf.id.Store(invented)
	awaitWordOfKeeper1(t, c, invented)
	get(0, c.AsOperator().AddBackups(t.Context(), 0, 0))
	get(0, c.AsOperator().SetBackupsClosed(t.Context(), true))
	if listed := awaitBackups(c, 1); listed[0].GetId() != sound {
		t.Errorf("payments wait for %v", listed)
	}
	get(0, debit(t, c.AsOperator(), "payout"))
}

// spoil deletes a backup's log, as any of its feeders can with its own right to prune.
func spoil(d *backupDisk) {
	for _, piece := range get(filepath.Glob(filepath.Join(d.folder, "entries", "*.entries"))) {
		get(0, os.Remove(piece))
	}
}

func booksOf(t *testing.T, d *backupDisk) (backup.Books, error) {
	b := get(backup.Open(d.folder))
	defer b.Close()
	return b.Books(t.Context())
}

func hasOrder(books backup.Books, id string) bool {
	return slices.ContainsFunc(books.GetOrders(), func(o *pb.PastOrder) bool { return o.GetId() == id })
}

func TestABackupThatAFeederHasSpoiledShowsIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, volume := withLostMounts(t, 3, 3)
	get(0, debit(t, c.AsOperator(), "payout"))
	for id := range uint64(3) {
		c.Stop(id + 1)
	}
	spoil(volume)
	if books, err := booksOf(t, volume); err == nil && !hasOrder(books, "payout") {
		t.Error("the backup lacks a confirmed debit, and shows no damage")
	}
}

// Keepers n and n+3 share a site.
func TestAmongSixKeepersTwoBackupsOutlastALostSiteAndOneFaultyFeeder(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	disks := []*backupDisk{newBackupDisk(t), newBackupDisk(t)}
	c := keepertest.New(t, keepertest.Options{Keepers: 6, Configure: func(id uint64, config *keeper.Config) {
		d := disks[(id-1)/3]
		if id%3 == 1 {
			get(0, get(backup.OpenOrCreate(d.folder, "", config.Network, config.Genesis)).Close())
		}
		d.feedFrom(config)
	}})
	c.Until("all feed theirs", func() bool {
		known := c.Leader().GetBackups()
		return len(known) == 2 && len(known[0].GetFeeders())+len(known[1].GetFeeders()) == 6
	})
	get(0, c.AsOperator().AddBackups(t.Context(), 0, 0))
	c.Stop(3)
	c.Stop(6)
	c.Leader()
	get(0, debit(t, c.AsOperator(), "payout"))
	for _, id := range []uint64{1, 2, 4, 5} {
		c.Stop(id)
	}
	for _, d := range disks {
		books := get(booksOf(t, d))
		if !books.Awaited || !hasOrder(books, "payout") {
			t.Errorf("%s, which three keepers cannot write, has the orders %v", d.folder, books.GetOrders())
		}
	}
}
