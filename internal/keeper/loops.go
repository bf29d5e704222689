package keeper

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/assay/internal/keeper/core"
)

// propose gives the replica what the core wants in the log.
func (k *Keeper) propose(ctx context.Context) error {
	// Step tries again many times a second.
	warnings := rate.Sometimes{Interval: time.Second}
	for {
		wait, err := k.core.Step(k.moment(), k.replica.Propose)
		if errors.Is(err, core.ErrShareRejected) {
			k.metrics.damagedShares.Inc()
		}
		if err != nil && ctx.Err() == nil {
			k.metrics.proposalErrors.Inc()
			warnings.Do(func() { k.log.Warn("could not propose", "reason", err) })
		}
		if !pause(ctx, wait, k.events.toPropose) {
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
			pause(ctx, time.Hour, k.events.toArchive)
			continue
		}
		k.log.Info("archived an epoch", "epoch", number, "took", time.Since(start))
		k.noteArchived()
	}
	return nil
}
