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

// logNotes checks hosts' closing notes once the seal is due, which takes too long for the loop that proposes.
func (k *Keeper) logNotes(ctx context.Context) error {
	go k.notes.Run(ctx) // nothing waits for it, since its disk may hang
	for wake.Sleep(ctx, time.Hour, k.toLogNotes) {
		k.core.LogNotes()
		k.toPropose.Send()
	}
	return nil
}

// longestLastReport is how long a keeper that is told to stop waits for its last heartbeat.
const longestLastReport = time.Second

// AfterLastReport returns a context for Run. It ends after ctx, once the record has heard of this keeper's service so far.
// Otherwise a restart of all keepers in turn would count as an outage.
func (k *Keeper) AfterLastReport(ctx context.Context) context.Context {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer stop()
		reported, end := k.core.ReportService(), time.Now().Add(longestLastReport)
		for !reported() && k.health.Moment().Ready() && time.Now().Before(end) {
			time.Sleep(core.MaxPause)
		}
	})
	return running
}

// archiveSettled moves settled epochs from memory and the log to the archive.
func (k *Keeper) archiveSettled(ctx context.Context) error {
	for ctx.Err() == nil {
		start := time.Now()
		k.archiving.Lock()
		if settled := k.core.NextToArchive(); settled != nil {
			k.mender.Borrow(ctx, settled, k.core.View().Roster().GetKeepers())
		}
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
