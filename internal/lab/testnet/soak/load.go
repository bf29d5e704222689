package soak

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/lab/testnet/process"
)

// overload keeps the machine busy until stop is called. The busy threads have
// a process of their own, so that only the kernel weighs them against the runs.
func overload(ctx context.Context, config Config) (stop func(), err error) {
	if config.Load == 0 {
		return func() {}, nil
	}
	args := []string{"soak", "spin", strconv.Itoa(config.Load * runtime.GOMAXPROCS(0))}
	p, err := process.Start(process.Spec{Binary: config.Binary, Args: args, Log: os.DevNull})
	if err != nil {
		return nil, fmt.Errorf("start the load: %w", err)
	}
	if err := p.Ready(ctx); err != nil {
		p.Kill()
		return nil, fmt.Errorf("start the load: %w", err)
	}
	return p.Kill, nil
}

// Spin keeps so many threads busy until ctx ends.
func Spin(ctx context.Context, threads int) {
	runtime.GOMAXPROCS(threads + 1)
	var ended atomic.Bool
	for range threads {
		go func() {
			for !ended.Load() { //nolint:revive // doing nothing at full speed is the point
			}
		}()
	}
	<-ctx.Done()
	ended.Store(true)
}
