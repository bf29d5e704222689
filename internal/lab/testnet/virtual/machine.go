package virtual

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/wasm"
)

const (
	keeperCores, keeperMemory = 8, 16 << 30
	// interpreterSlices is how many times as long a unit takes in the interpreter. Five to eight have been measured.
	interpreterSlices = 8
	// A slice's time is up to this share more or less than the mean.
	sliceSpread = 0.1
	// stepsANanosecond is about what the compiler does.
	stepsANanosecond = 4
)

// machine is cores on which a module's units take virtual time. Those that want more than there are take turns, a slice at a time.
type machine struct {
	cores chan struct{}
	// slice is the mean time of a compiled unit.
	slice time.Duration

	mu     sync.Mutex
	random *rand.Rand
}

// newMachine returns the modules of a machine that has just started.
func newMachine(cores int, unit time.Duration, seed uint64) *load.Cache {
	m := &machine{cores: make(chan struct{}, cores), slice: unit, random: rand.New(rand.NewPCG(seed, uint64(unit)))}
	return &load.Cache{Adapt: func(module *wasm.Module) *wasm.Module { return module.Slowed(stepsANanosecond*uint64(unit), m.spend) }}
}

// machineOf gives a host the nearest whole number of cores for its score, at the speed with which they reach just that in a whole work phase.
func (w *world) machineOf(h scenario.Host) *host.Pool {
	work, score := w.Scenario.Timing.Work.Duration, time.Duration(h.Score)
	cores := max((score*w.Scenario.UnitTime+work/2)/work, 1)
	pool := host.NewPool(int(cores))
	pool.Modules = newMachine(int(cores), cores*work/score, uint64(h.Index))
	return pool
}

func (m *machine) spend(ctx context.Context, compiled bool) error {
	slices := interpreterSlices
	if compiled {
		slices = 1
	}
	for range slices {
		select {
		case m.cores <- struct{}{}:
			wake.Sleep(ctx, m.nextSlice(), nil)
			<-m.cores
		case <-ctx.Done():
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (m *machine) nextSlice() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Duration(float64(m.slice) * (1 + sliceSpread*(2*m.random.Float64()-1)))
}
