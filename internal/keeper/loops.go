package keeper

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"kestrelgrid.example/assay/internal/keeper/core"
)

// jobRecheck is how often a re-run that is under way is checked for being needed.
const jobRecheck = 250 * time.Millisecond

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

// rule runs this keeper's re-runs. It leaves one core to the log and the API.
func (k *Keeper) rule(ctx context.Context) error {
	var workers errgroup.Group
	workers.SetLimit(max(1, runtime.GOMAXPROCS(0)-1))
	for ctx.Err() == nil {
		job, ok := k.core.NextJob(k.moment())
		if !ok {
			pause(ctx, core.MaxPause, k.events.toRule)
			continue
		}
		workers.Go(func() error {
			k.rerun(ctx, job)
			return nil
		})
	}
	return workers.Wait()
}

// rerun runs a job until it is done or no longer needed. At a high cost, one can outlast its epoch.
func (k *Keeper) rerun(ctx context.Context, job core.Job) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for pause(ctx, jobRecheck, nil) {
			if !job.Needed() {
				cancel()
			}
		}
	}()
	if job.RunContext(ctx) {
		k.metrics.reruns.Inc()
		k.events.toPropose.send()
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
