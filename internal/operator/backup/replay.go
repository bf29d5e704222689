package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/legacy/recall"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Books is what a new network takes over from a backup.
type Books struct {
	// Checkpoint has every order of the log, under today's rules. The open epoch's claims are refunded.
	*pb.Checkpoint
	// Awaited is set if answers to orders were waiting for this backup when its log ended.
	Awaited bool
	// Streamed is set unless the log shows that keepers streamed to no backup, be it this one or another.
	// One with no entry after its last epoch shows nothing, since it may have lost them.
	Streamed bool
	// Unrecalled says why the books lack the earnings and orders' IDs that rules 1 to 3 forgot, if they do.
	// That is no failure, since a damaged old epoch must not keep the only backup from founding a network.
	Unrecalled error
	// Doubtful has the entries whose orders the books may have carried out against a refusal.
	Doubtful []DoubtfulEntry

	// challenged is set if the log has the keepers' signature of the last epoch's ending.
	challenged bool
	// unsettled has the orders of the open epoch.
	unsettled []*pb.OrderSummary
}

// Books replays the log that follows the backup's last epoch.
func (b *Backup) Books(ctx context.Context) (Books, error) {
	last, replayed, err := b.lastLedger()
	if err != nil {
		return Books{}, err
	}
	ofTail, err := b.readAll(ctx, last, func(e consensus.Entry) error {
		_, err := replay(replayed, e)
		return err
	})
	if err := b.checkNotOvertaken(); err != nil {
		return Books{}, err
	}
	if isDamage(err) {
		return Books{}, fmt.Errorf("%w; a keeper's data folder may still have those entries", err)
	}
	if err != nil {
		return Books{}, err
	}
	challenged := b.wasChallenged(last, replayed.View())
	unsettled := replayed.View().Orders()
	books, err := b.booksOf(ctx, last, replayed, b.doubtsAbout(ofTail, replayed.View().Roster()))
	books.challenged, books.unsettled = challenged, unsettled
	return books, err
}

// booksOf is given a ledger that has replayed the log from the last checkpoint.
func (b *Backup) booksOf(ctx context.Context, last *pb.Checkpoint, replayed *ledger.Ledger, doubts []DoubtfulEntry) (Books, error) {
	if replayed.Earlier() != nil {
		books, err := b.earlierBooks(ctx, replayed)
		books.Doubtful = doubts
		return books, err
	}
	books := replayed.Books()
	if err := b.markTakenIDs(ctx, books); err != nil {
		return Books{}, err
	}
	id, err := readID(ctx, b.log.store)
	if isFailedRead(err) {
		return Books{}, err
	}
	if err == nil && replayed.View().Index() == 0 {
		return Books{}, b.errLogDeleted()
	}
	if err == nil && findListed(id, replayed.View().ListedBackups()) != nil {
		// Refusals waited for it too, so no tail that continues its log has a refused order.
		return Books{Checkpoint: books, Awaited: true, Streamed: true}, nil
	}
	streamed := !errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(replayed.View().Backups(), hasWorked) || replayed.View().Index() == last.GetIndex()
	return Books{Checkpoint: books, Streamed: streamed, Doubtful: doubts}, nil
}

// errLogDeleted is for a backup that keepers streamed to, and that has no entry at all. They write one within seconds.
func (b *Backup) errLogDeleted() error {
	const reason = "keepers streamed to it, and its log is gone; add a survivor, use another copy, or delete its file \"id\" to take just the genesis"
	return &disk.CorruptError{Path: b.place.path(entriesFolder), Reason: reason}
}

// isFailedRead reports whether a store or volume did not say what a file holds, or that it is missing. Another try may do.
func isFailedRead(err error) bool {
	_, ofVolume := errors.AsType[*fs.PathError](err)
	return errors.Is(err, bucket.ErrFailed) || ofVolume && !errors.Is(err, fs.ErrNotExist)
}

// checkNotOvertaken fails if a keeper has added an epoch to a backup with no lock. It may have deleted the entries that were to be read.
func (b *Backup) checkNotOvertaken() error {
	if _, locks := b.place.(inFolder); locks {
		return nil
	}
	present, err := b.presentArchive()
	if err != nil {
		return err
	}
	if added, err := present.Has(b.Epoch + 1); !added {
		return err
	}
	return errOvertaken
}

var errOvertaken = fmt.Errorf("%w: a keeper added an epoch while it was read; stop the keepers, or run this again", ErrIncomplete)

// lastLedger returns the state after the last epoch, and a ledger that goes on from there.
func (b *Backup) lastLedger() (*pb.Checkpoint, *ledger.Ledger, error) {
	last, err := b.Checkpoint()
	if err != nil {
		return nil, nil, err
	}
	l, err := ledger.New(b.Network, last, ledger.CombineBLS)
	return last, l, err
}

func replay(l *ledger.Ledger, e consensus.Entry) (ledger.Applied, error) {
	applied, err := l.Apply(ledger.DecodeEntry(e.Index, e.Stamp, e.Data))
	if err != nil {
		return applied, fmt.Errorf("replay entry %d: %w", e.Index, err)
	}
	return applied, nil
}

// earlierBooks takes an epoch of earlier rules through the steps of an upgrade that need no keeper.
func (b *Backup) earlierBooks(ctx context.Context, replayed *ledger.Ledger) (Books, error) {
	if err := replayed.Earlier().Stop(replayed.View().Now()); err != nil {
		return Books{}, err
	}
	stop := replayed.Earlier().Stopped()
	forgotten, err := recall.Forgotten(ctx, b, stop)
	if isFailedRead(err) {
		return Books{}, err
	}
	amounts := map[string]uint64{}
	for _, row := range forgotten.GetEarnings() {
		amounts[string(row.GetHost())] = row.GetAmount()
	}
	for _, a := range stop.Books.GetAccounts() {
		a.Earnings += amounts[string(a.GetKey())]
	}
	stop.Books.Orders = append(stop.Books.Orders, forgotten.GetOrders()...)
	return Books{Checkpoint: stop.Books, Unrecalled: err}, ctx.Err()
}
