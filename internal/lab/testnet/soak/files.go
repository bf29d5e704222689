package soak

import (
	"context"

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

// needs returns the files that a schedule may take. Each host dials every keeper as it starts, and again whenever all are silent.
func needs(s *scenario.Scenario) int64 {
	const others = 200 // logs, pipes, listeners and the keepers' own connections
	// A link that drops packets also holds connections that their host has closed.
	const closed = 2
	return others + 2*int64(s.Populate().Weighted())*int64(s.Keepers+closed)
}

// reserve waits until a schedule can start. One that needs more than there is plays alone.
func (f files) reserve(ctx context.Context, s *scenario.Scenario) (ended func(), err error) {
	n := min(needs(s), f.limit)
	if err := f.free.Acquire(ctx, n); err != nil {
		return nil, err
	}
	return func() { f.free.Release(n) }, nil
}
