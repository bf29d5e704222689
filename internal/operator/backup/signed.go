package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Any feeder can write an ending with right checksums. But each challenge is the keepers' joint signature of the checkpoint before
// it, and the rules check who signed each later command. journal/bugs/a-forged-backup.md says what a forger can still do.

// CheckSigned refuses books that do not follow from a checkpoint which the keepers have signed together.
// If the log has no challenge, it replays the last epoch, which has one.
func (b *Backup) CheckSigned(ctx context.Context, books Books) error {
	if b.Epoch == 0 || books.challenged {
		return nil
	}
	last, err := b.Checkpoint()
	if err != nil {
		return err
	}
	store := b.storeOf(b.archive)
	again := epochs.Replay{
		Store: store, Epoch: b.Epoch,
		Hints: func() (*epochs.Hints, error) { return store.Hints(b.Epoch) },
		NewLedger: func(from *pb.Checkpoint) (*ledger.Ledger, error) {
			if !b.hasGroupKey(from) {
				return nil, errors.New("its keepers do not have the network's group key")
			}
			return ledger.New(b.Network, from, ledger.CombineBLS)
		},
	}
	err = b.archive.Check(archive.File{Epoch: b.Epoch, Part: archive.Record}, func(table *archive.Table) error {
		return again.CheckRecord(ctx, table, protocol.CheckpointHash(last))
	})
	if err != nil {
		return fmt.Errorf("nothing shows that the keepers agreed on its balances: %w", err)
	}
	return nil
}

// wasChallenged reports whether a ledger has met the keepers' signature of the checkpoint from which it started.
func (b *Backup) wasChallenged(start *pb.Checkpoint, now *ledger.View) bool {
	return b.hasGroupKey(start) && (now.Number() > start.GetEpoch() || len(now.Summary().GetChallenge()) > 0)
}

func (b *Backup) hasGroupKey(c *pb.Checkpoint) bool {
	commits := c.GetRoster().GetCommits()
	return len(commits) > 0 && bytes.Equal(commits[0], b.Network.GetGroupKey())
}
