package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Salvage adds what a keeper's data folder has beyond the backup. The keeper may be behind, and may lack proofs.
func (b *Backup) Salvage(ctx context.Context, data string, keepOpenings uint64) error {
	u, err := b.newUpdate(data, keepOpenings)
	if err != nil {
		return err
	}
	if _, err := u.addEpochs(ctx); err != nil {
		return err
	}
	if errors.Is(u.from.doubt, replica.ErrNotFilled) {
		return nil
	}
	return u.addLog(ctx)
}

// Books replays the log that follows the backup's last epoch, and returns what a new network takes over.
func (b *Backup) Books(ctx context.Context) (*pb.Checkpoint, error) {
	last, err := b.Checkpoint()
	if err != nil {
		return nil, err
	}
	spans, err := b.log.spansAfter(ctx, last.GetIndex())
	if err != nil || len(spans) == 0 {
		return last, err
	}
	replayed, err := ledger.New(b.Network, last, ledger.CombineBLS)
	if err != nil {
		return nil, err
	}
	_, err = b.log.walk(ctx, markAt(last), func(at link) (mark, error) {
		p, err := b.log.readFrom(ctx, at)
		if err != nil {
			return mark{}, err
		}
		return p.end(), replay(replayed, p.entries)
	})
	if err != nil {
		return nil, err
	}
	return replayed.Books(), nil
}

func replay(l *ledger.Ledger, entries []replica.Entry) error {
	for _, e := range entries {
		batch := new(pb.Batch)
		err := proto.Unmarshal(e.Data, batch)
		if err == nil {
			_, err = l.Apply(&pb.Entry{Index: e.Index, Stamp: e.Stamp, Batch: batch})
		}
		if err != nil {
			return fmt.Errorf("replay entry %d: %w", e.Index, err)
		}
	}
	return nil
}

// IsListedIn reports whether keepers were holding back orders for this backup when the books ended.
func (b *Backup) IsListedIn(ctx context.Context, books *pb.Checkpoint) bool {
	id, err := readID(ctx, b.log.store)
	return err == nil && slices.ContainsFunc(books.GetBackups(), func(listed *pb.Backup) bool { return listed.GetId() == id })
}
