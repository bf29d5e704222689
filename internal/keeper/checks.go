package keeper

import (
	"cmp"
	"context"
	"errors"
	"math"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/keeper/checks"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// jobRecheck is how often a job that is under way is checked for being needed.
const jobRecheck = 250 * time.Millisecond

// checkWorkers returns how many jobs run at once if memory allows. It leaves one thread to the log and the API, if there are several.
func (k *Keeper) checkWorkers() int { return max(1, cmp.Or(k.config.Cores, runtime.GOMAXPROCS(0))-1) }

// runChecks runs the samples that fall to this keeper.
func (k *Keeper) runChecks(ctx context.Context) error {
	var workers errgroup.Group
	// A job is chosen only once a worker is free, so that it holds no samples that votes have covered meanwhile.
	// One class may hold the memory of samples while the others take their shares of as much again.
	crew := checks.Crew{Memory: 2 * k.memory() / sampleMemoryParts}
	freed := make(wake.Nudge, 1)
	for ctx.Err() == nil {
		applied := k.latest.OnEntry.Wait()
		job, wait := k.core.NextJob(k.health.Moment(), &crew, k.checkers.Crews()...)
		if job != nil {
			k.jobs.begin()
			workers.Go(func() error {
				defer k.jobs.end()
				runtime.Gosched() // posts go first: others wait for those, and samples can fill any gap
				k.runJob(ctx, job)
				job.Release()
				freed.Send()
				return nil
			})
			continue
		}
		if wait > 0 {
			applied = nil
		}
		select {
		case <-freed:
		case <-k.checkers.OnJoin:
		case <-applied:
		case <-time.After(cmp.Or(wait, time.Second)):
		case <-ctx.Done():
		}
	}
	return workers.Wait()
}

// checking reports the cores that this keeper has for samples, and those that it needs.
func (k *Keeper) checking() *pb.CheckingStatus {
	params := k.latest.State().Epoch.GetParams()
	status := k.checkers.Status(params)
	status.Cores += uint32(k.workersUnder(params))
	status.CoresNeeded = uint32(math.Ceil(k.core.CoresNeeded()))
	return status
}

// runJob runs a job until it is done or no longer needed. At a high cost, one can outlast its epoch.
func (k *Keeper) runJob(ctx context.Context, job *checks.Job) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watch := time.AfterFunc(jobRecheck, func() {
		for job.Needed() && ctx.Err() == nil {
			wake.Sleep(ctx, jobRecheck, nil)
		}
		cancel()
	})
	defer watch.Stop()
	start := time.Now()
	rulings, err := job.Run(ctx, func() time.Duration { return time.Since(start) })
	if err != nil && !errors.Is(err, context.Canceled) {
		k.log.Error("a sample cannot be computed here; if that lasts and no other keeper decides its claim, that is given up", "reason", err)
	}
	k.metrics.Reruns.Add(float64(rulings))
	k.toPropose.Send()
}
