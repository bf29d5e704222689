package host

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
)

const (
	// turn is how long a worker keeps a core while others wait. It lets nearly all
	// hosts of a swarm finish a batch of cheap checks, for one ballot, in one go.
	turn = time.Second
	// maxWrites bounds the threads that a swarm has blocked in fsync.
	maxWrites = 8
)

// Pool shares a machine between hosts, first come first served.
type Pool struct {
	// Modules is nil, except for a machine that is played in virtual time.
	Modules *load.Cache

	cores, writes chan struct{}
	// urgent has as many places as cores, for short jobs that must not queue behind the others.
	urgent chan struct{}
	spare  spareTime
	// runners has a *machineRunner for each command.
	runners sync.Map
}

// NewPool returns a pool of the given number of cores, or with 0 of all that
// the process may use.
func NewPool(cores int) *Pool {
	if cores <= 0 {
		cores = runtime.GOMAXPROCS(0)
	}
	return &Pool{
		cores: make(chan struct{}, cores), urgent: make(chan struct{}, cores), writes: make(chan struct{}, maxWrites),
		spare: spareTime{trier: make(chan struct{}, 1), units: map[*context.CancelFunc]bool{}},
	}
}

// Cores returns the size of the pool.
func (p *Pool) Cores() int { return cap(p.cores) }

// runner returns the machine's runner with the given command.
func (p *Pool) runner(command []string) *machineRunner {
	known, _ := p.runners.LoadOrStore(strings.Join(command, "\x00"), &machineRunner{launches: map[purpose]*launch{}})
	return known.(*machineRunner)
}

// batchUnits returns how many units of a given puzzle.Effort take some milliseconds. It is a multiple of puzzle.Lanes.
func batchUnits(effort uint64) uint64 {
	const hashes = 1 << 18
	return puzzle.Lanes * max(hashes/puzzle.Lanes/effort, 1)
}

// workers returns how many goroutines to spread the given number of units over, so that each has a batch.
func (p *Pool) workers(units, effort uint64) int {
	return int(min(max(units/batchUnits(effort), 1), uint64(p.Cores())))
}

// write runs a function that waits for the disk.
func (p *Pool) write(f func() error) error {
	p.writes <- struct{}{}
	defer func() { <-p.writes }()
	return f()
}

// lease is one goroutine's use of a core.
type lease struct {
	pool   *Pool
	places chan struct{}
	since  time.Time // zero without a core
}

func (p *Pool) lease() *lease { return &lease{pool: p, places: p.cores} }

// freeCore returns a lease that has a core, or nil if none is free.
func (p *Pool) freeCore() *lease {
	select {
	case p.cores <- struct{}{}:
		return &lease{pool: p, places: p.cores, since: time.Now()}
	default:
		return nil
	}
}

// urgentLease is for a host's check of its own opening, which its verdict waits for.
func (p *Pool) urgentLease() *lease { return &lease{pool: p, places: p.urgent} }

// hold returns once the goroutine has a core. It queues again when its turn is over.
func (l *lease) hold(ctx context.Context) error {
	if !l.since.IsZero() && time.Since(l.since) < turn {
		return ctx.Err()
	}
	l.vacate()
	select {
	case l.places <- struct{}{}:
		l.since = time.Now()
		return ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *lease) release() {
	l.vacate()
	l.pool.spare.freed.Fire()
}

func (l *lease) vacate() {
	if !l.since.IsZero() {
		l.since = time.Time{}
		<-l.places
	}
}
