package keeper

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/support/wake"
)

// propose gives the replica what the core wants in the log.
func (k *Keeper) propose(ctx context.Context) error {
	// Step tries again many times a second.
	warnings := rate.Sometimes{Interval: time.Second}
	for {
		wait, err := k.core.Step(k.health.Moment(), k.replica.Propose)
		if errors.Is(err, core.ErrShareRejected) {
			k.metrics.DamagedShares.Inc()
		}
		if err != nil && ctx.Err() == nil {
			k.metrics.ProposalErrors.Inc()
			warnings.Do(func() { k.log.Warn("could not propose", "reason", err) })
		}
		if !wake.Sleep(ctx, wait, k.toPropose) {
			return nil
		}
	}
}

// archiveSettled moves settled epochs from memory and the log to the archive.
func (k *Keeper) archiveSettled(ctx context.Context) error {
	for ctx.Err() == nil {
		start := time.Now()
		k.archiving.Lock()
		number, err := k.core.Archive(k.replica)
		k.archiving.Unlock()
		if err != nil {
			return err
		}
		if number == 0 {
			wake.Sleep(ctx, time.Hour, k.toArchive)
			continue
		}
		k.log.Info("archived an epoch", "epoch", number, "took", time.Since(start))
		k.latest.NoteArchived()
	}
	return nil
}
