package soak

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
)

// files shares this process's open files among the schedules, whose proxies hold both ends of every host's connection.
type files struct {
	limit int64
	free  *semaphore.Weighted
}

func newFiles(limit int) files {
	return files{limit: int64(limit), free: semaphore.NewWeighted(int64(limit))}
}

// needs returns the files that a schedule takes as it starts, when each host dials every keeper, and those that it
// takes later, when a host has two connections and half of the hosts may be moving.
func needs(s *scenario.Scenario) (starting, later int64) {
	const others = 200 // logs, pipes, listeners and the keepers' own connections
	hosts := int64(s.Populate().Weighted())
	later = others + 5*hosts
	return max(others+2*hosts*int64(s.Keepers), later), later
}

// reserve waits until a schedule can start. One that needs more than there is plays alone. The caller reports when
// the start is over, and when the schedule is, in either order.
func (f files) reserve(ctx context.Context, s *scenario.Scenario) (started, ended func(), err error) {
	starting, later := needs(s)
	starting, later = min(starting, f.limit), min(later, f.limit)
	if err := f.free.Acquire(ctx, starting); err != nil {
		return nil, nil, err
	}
	started = sync.OnceFunc(func() { f.free.Release(starting - later) })
	return started, func() { started(); f.free.Release(later) }, nil
}
