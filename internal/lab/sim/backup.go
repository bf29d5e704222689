package sim

import (
	"bytes"
	"context"
	"time"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	backupID     = 1
	feedInterval = time.Second
	// feedSteps is more than the changes to a disk that one feeding makes, as a rule.
	feedSteps = 8
)

// sharedBackup is the real log of a backup that all keepers feed. A checkpoint stands in for its settled epochs.
type sharedBackup struct {
	w     *world
	disk  *memdisk.Disk
	log   *backup.Log
	start *pb.Checkpoint
	// listed is the furthest entry that the record has said it holds.
	listed uint64
}

func (w *world) startBackup() {
	b := &sharedBackup{w: w, disk: memdisk.New(), start: w.genesis}
	b.log = backup.LogIn(b.disk, w.id)
	w.every(feedInterval, func() {
		if p := pick(w, w.keepers...).process; p != nil {
			p.do(func() { b.feed(p) })
		}
	})
}

// feed does what a keeper's feeder does, and sometimes cuts the backup's power in the middle.
func (b *sharedBackup) feed(p *process) {
	ctx, cut := context.Background(), b.w.chance(0.2)
	if cut {
		b.disk.StopAfter(b.w.rand.IntN(feedSteps))
	}
	own := backups.Log{Start: p.core.LastArchived(), End: p.core.View().Index(), Entries: p.Entries}
	if own.Start.GetIndex() > b.start.GetIndex() && b.w.chance(0.5) {
		b.start = own.Start
		_ = b.log.Prune(ctx, 0, b.start.GetIndex()) // the power may be off
	}
	word, err := b.log.Append(ctx, b.start, own)
	if epochs.IsForeign(err) {
		b.w.fail("P7", "keeper %d cannot continue the backup: %v", p.id, err)
	}
	if cut {
		b.disk.Crash(b.w.rand)
	}
	b.check()
	if err == nil {
		word.Id, word.Keeper = backupID, p.id
		p.core.ReportBackup(word, func(ledger.Result) {})
	}
}

// check holds the backup to the one true log, up to the entry on which keepers would confirm a payout.
func (b *sharedBackup) check() {
	reached := b.start.GetIndex()
	err := b.log.Read(context.Background(), b.start, func(e replica.Entry) error {
		if first := b.w.auditor.entries[e.Index]; first.previous != reached || first.Stamp != e.Stamp || !bytes.Equal(first.Data, e.Data) {
			b.w.fail("P7", "the backup has an entry %d, after entry %d, that is not in the log", e.Index, reached)
		}
		reached = e.Index
		return nil
	})
	listed := b.w.auditor.ledger.View().Backup(backupID).GetIndex()
	if err != nil || listed > reached || listed < b.listed {
		b.w.fail("backup", "the record lists the backup at entry %d, and did at %d; it reaches %d (%v)", listed, b.listed, reached, err)
	}
	if listed > b.listed {
		b.w.counts["backup listed"]++
	}
	b.listed = listed
}
