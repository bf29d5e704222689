package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var errEnough = errors.New("the reader has stopped")

// yieldAll turns a function that sends items into a sequence, which its error ends.
func yieldAll[T any](produce func(send func(T) error) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		err := produce(func(item T) error {
			if !yield(item, nil) {
				return errEnough
			}
			return nil
		})
		if err != nil && !errors.Is(err, errEnough) {
			var none T
			yield(none, err)
		}
	}
}

// Export yields what a keeper would export for an epoch.
func (b *Backup) Export(ctx context.Context, epoch uint64, withOpenings bool) iter.Seq2[*pb.ExportResponse, error] {
	return yieldAll(func(send func(*pb.ExportResponse) error) error {
		if epoch > b.Epoch {
			return b.exportFromLog(ctx, epoch, withOpenings, send)
		}
		store, err := b.storeWith(epoch)
		if err != nil {
			return err
		}
		return store.Export(b.Network, epoch, withOpenings, send)
	})
}

// exportFromLog exports an epoch whose keepers were lost before they had copied its files. It makes those anew, in a temporary folder.
func (b *Backup) exportFromLog(ctx context.Context, number uint64, withOpenings bool, send func(*pb.ExportResponse) error) (err error) {
	settled, entries, err := b.settleInLog(ctx, number)
	if err != nil {
		return err
	}
	if withOpenings {
		return fmt.Errorf("%s has epoch %d only in its log, which holds no proofs: add --without-openings", b.place.path(""), number)
	}
	scratch, err := os.MkdirTemp("", "assay-export-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	folder, err := disk.OS(scratch)
	if err != nil {
		return err
	}
	store := b.storeOf(archive.Share(folder))
	if err := store.Write(settled, entries); err != nil {
		return err
	}
	return store.Export(b.Network, number, false, send)
}

// settleInLog replays the log until an epoch has settled. It also returns that epoch's entries, less those that the rules skipped.
func (b *Backup) settleInLog(ctx context.Context, number uint64) (settled ledger.Record, _ iter.Seq2[*pb.Entry, error], _ error) {
	start, replayed, err := b.lastLedger()
	if err != nil {
		return nil, nil, err
	}
	last, skipped := b.Epoch, map[uint64]bool{}
	err = b.log.Read(ctx, start, func(e consensus.Entry) error {
		applied, err := replay(replayed, e)
		if applied.Skipped != nil {
			skipped[e.Index] = true
		}
		if applied.Settled != nil {
			settled, last = applied.Settled, applied.Settled.Number()
		}
		if err == nil && last == number {
			return errEnough
		}
		return err
	})
	if err == nil {
		err = errors.Join(b.checkNotOvertaken(), b.errEndsAt(last, number))
	}
	if !errors.Is(err, errEnough) {
		return nil, nil, err
	}
	return settled, b.log.between(ctx, settled.Before(), settled.After(), skipped), nil
}

// between yields the entries that lead from one checkpoint to another, less those whose indexes are to be skipped.
func (l *Log) between(ctx context.Context, before, after *pb.Checkpoint, skip map[uint64]bool) iter.Seq2[*pb.Entry, error] {
	return yieldAll(func(send func(*pb.Entry) error) error {
		err := l.Read(ctx, before, func(e consensus.Entry) error {
			if skip[e.Index] {
				return nil
			}
			err := send(ledger.DecodeEntry(e.Index, e.Stamp, e.Data))
			if err == nil && e.Index == after.GetIndex() {
				return errEnough
			}
			return err
		})
		if err == nil {
			return errOvertaken
		}
		return err
	})
}
