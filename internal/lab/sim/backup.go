package sim

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	backupID     = 1
	inventedID   = 2
	feedInterval = time.Second
	// listInterval is the time between the operator's orders that list the backup or forget it.
	listInterval = 4 * time.Second
	forgetShare  = 0.2
	// feedSteps is more than the changes to a disk that one feeding makes, as a rule.
	feedSteps = 8
)

// sharedBackup is the real log of a backup that all keepers feed. A checkpoint stands in for its settled epochs.
type sharedBackup struct {
	w     *world
	disk  *memdisk.Disk
	start *pb.Checkpoint
	// feeders has what each running keeper remembers of the log.
	feeders map[*keeper]feeder
	// boaster is the keeper that gives false words, or 0.
	boaster uint64
	// awaited is set if the record listed the backup at the last check, and rules were then in force.
	awaited bool
	rules   uint32
	// orders has the IDs of the operator's orders that had not been carried out by then.
	orders []string
	// confirmed is how far the record last said that it reaches.
	confirmed uint64
}

type feeder struct {
	process *process
	log     *backup.Log
}

func (w *world) startBackup() {
	b := &sharedBackup{w: w, disk: memdisk.New(), start: w.genesis, feeders: map[*keeper]feeder{}}
	w.every(feedInterval, func() {
		if p := pick(w, w.keepers...).process; p != nil {
			p.do(func() { b.feed(p) })
		}
	})
	w.every(listInterval, b.order)
}

// order has the operator list the backup, or now and then forget it.
func (b *sharedBackup) order() {
	w, p, seen := b.w, b.w.victim(), b.w.auditor.ledger.View()
	if p == nil || w.calm || seen.Rules() < protocol.Version7 {
		return
	}
	order := &pb.Order{Id: fmt.Sprint("backup-", w.serial), Epoch: seen.Number(), SeenIndex: seen.Index(), ListBackups: []*pb.ListedBackup{{Id: backupID}}}
	if w.chance(forgetShare) {
		order.ListBackups, order.ForgetBackup = nil, new(uint64(backupID))
	}
	signed, err := w.verifier.Verify(&pb.Command{Kind: &pb.Command_Order{Order: protocol.Signer{Network: w.id, Key: w.operator.key}.Order(order)}})
	if err != nil {
		w.fail("progress", "an order on the backup was refused: %v", err)
		return
	}
	b.orders = append(b.orders, order.GetId())
	p.do(func() { p.post(signed, func(ledger.Result) {}) })
}

// boast has one keeper say that a backup has its whole log. Earlier rules believe it, and so does a network of that keeper alone.
func (b *sharedBackup) boast(p *process) bool {
	view := p.core.View()
	if b.boaster == 0 && view.Rules() >= protocol.Version7 && b.w.chance(0.3) {
		b.boaster = p.id
	}
	if p.id != b.boaster || view.Rules() < protocol.Version7 {
		return false
	}
	b.w.note("false word on a backup", p.id)
	p.core.ReportBackup(&pb.Backup{Id: pick[uint64](b.w, backupID, backupID, inventedID), Keeper: p.id, Index: view.Index()}, func(ledger.Result) {})
	return true
}

// feed does what a keeper's feeder does, and sometimes cuts the backup's power in the middle.
func (b *sharedBackup) feed(p *process) {
	defer b.check()
	if b.boast(p) {
		return
	}
	if b.feeders[p.keeper].process != p {
		b.feeders[p.keeper] = feeder{p, backup.LogIn(b.disk, b.w.id)}
	}
	log := b.feeders[p.keeper].log
	ctx, cut := context.Background(), b.w.chance(0.2)
	if cut {
		b.disk.StopAfter(b.w.rand.IntN(feedSteps))
	}
	own := backups.Log{Start: p.core.LastArchived(), End: p.core.View().Index(), Entries: p.Entries}
	if own.Start.GetIndex() > b.start.GetIndex() && b.w.chance(0.5) {
		b.start = own.Start
		_ = log.Prune(ctx, 0, b.start.GetIndex()) // the power may be off
	}
	word, err := log.Append(ctx, b.start, own)
	if epochs.IsForeign(err) {
		b.w.fail("P7", "keeper %d cannot continue the backup: %v", p.id, err)
	}
	if cut {
		b.disk.Crash(b.w.rand)
	}
	if err == nil {
		word.Id, word.Keeper = backupID, p.id
		p.core.ReportBackup(word, func(ledger.Result) {})
	}
}

// check holds the backup to the one true log, up to the entry on which keepers would confirm a payout.
func (b *sharedBackup) check() {
	reached := b.start.GetIndex()
	err := backup.LogIn(b.disk, b.w.id).Read(context.Background(), b.start, func(e consensus.Entry) error {
		if first := b.w.auditor.entries[e.Index]; first.previous != reached || first.Stamp != e.Stamp || !bytes.Equal(first.Data, e.Data) {
			b.w.fail("P7", "the backup has an entry %d, after entry %d, that is not in the log", e.Index, reached)
		}
		reached = e.Index
		return nil
	})
	view := b.w.auditor.ledger.View()
	confirmed, trustsBoaster := view.Backup(backupID).GetIndex(), len(view.Roster().GetKeepers()) == 1 && b.boaster != 0
	if err != nil || confirmed > reached && !trustsBoaster {
		b.w.fail("backup", "the record has the backup at entry %d, and it reaches %d (%v)", confirmed, reached, err)
	}
	if confirmed < b.confirmed && view.Rules() < protocol.Version7 {
		b.w.fail("backup", "the record has the backup at entry %d, and had it at %d", confirmed, b.confirmed)
	}
	if confirmed > b.confirmed {
		b.w.counts["backup confirmed"]++
	}
	b.confirmed = confirmed
	b.checkList(view)
	b.w.checkSalvage()
}

// checkList lets nothing but an order end the wait for the backup, not even new rules. From rules 7 on, nothing else begins one.
func (b *sharedBackup) checkList(view *ledger.View) {
	pending := slices.DeleteFunc(slices.Clone(b.orders), func(id string) bool { return view.PastOrder(id) != nil })
	listed := view.ListedBackups()
	awaited, ordered := len(listed) > 0, len(pending) < len(b.orders)
	switch {
	case slices.ContainsFunc(listed, func(b *pb.Backup) bool { return b.GetId() != backupID }):
		b.w.fail("backup", "the record lists %v", listed)
	case ordered:
		b.w.counts["backup ordered"]++
	case b.awaited && !awaited, !b.awaited && awaited && b.rules >= protocol.Version7:
		b.w.fail("backup", "with no order, the record has come to list %v", listed)
	}
	b.awaited, b.orders, b.rules = awaited, pending, view.Rules()
}
