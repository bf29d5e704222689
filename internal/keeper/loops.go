package keeper

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/keeper/core"
)

// propose gives the replica what the core wants in the log.
func (k *Keeper) propose(ctx context.Context) error {
	for {
		wait, err := k.core.Step(k.view(), k.replica.Propose)
		if err != nil {
			k.log.Warn("could not propose", "reason", err)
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
		job, ok := k.core.NextJob(k.view())
		if !ok {
			pause(ctx, core.MaxPause, k.events.toRule)
			continue
		}
		workers.Go(func() error {
			job.Run()
			k.metrics.reruns.Inc()
			k.events.toPropose.send()
			return nil
		})
	}
	return workers.Wait()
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
		k.events.archived.fire()
	}
	return nil
}
