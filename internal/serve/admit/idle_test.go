package admit

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// After a restart each host is a stranger until its last call, which shows its presence. The relay has one core, and nothing else to do.
func TestARestartedRelayTakesItsHostsBackAsFastAsItsCoreAllows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const addresses, hosts, calls, work = 50, 500, 4, 2500 * time.Microsecond
		m, start := NewMemory(capacity), time.Now()
		m.cores = coreShare
		var returning sync.WaitGroup
		for i := range hosts {
			returning.Go(func() {
				c := m.Connect(fmt.Sprint(i%addresses), nil)
				for range calls {
					c.Charge(work)
					if err := c.Wait(t.Context()); err != nil {
						t.Error(err)
					}
				}
			})
		}
		returning.Wait()
		took, needed := time.Since(start), hosts*calls*work
		if took >= 2*needed {
			t.Errorf("its hosts were back after %v, for %v of work", took, needed)
		}
	})
}

// oneCore is a server's only core, on which work takes its time in order of arrival.
type oneCore struct {
	*Memory
	turn    chan struct{}
	wanting atomic.Int64
}

func newOneCore(t *testing.T) *oneCore {
	core := &oneCore{Memory: NewMemory(capacity), turn: make(chan struct{}, 1)}
	core.cores = coreShare
	core.idle.exist = func() bool {
		time.Sleep(time.Nanosecond) // for the last waiter to reach the core
		return core.wanting.Load() == 0
	}
	t.Cleanup(func() { time.Sleep(idleGap) }) // for the last look to end
	return core
}

func (core *oneCore) run(work time.Duration) {
	core.wanting.Add(1)
	core.turn <- struct{}{}
	time.Sleep(work)
	<-core.turn
	core.wanting.Add(-1)
}

// call reports whether it was served before ctx ended.
func (core *oneCore) call(ctx context.Context, c *Client, work time.Duration) bool {
	c.Charge(work)
	if c.Wait(ctx) != nil || ctx.Err() != nil {
		return false
	}
	core.run(work)
	return true
}

// flood has addresses call until ctx ends. Each dials again after so many calls. It returns the work that they got.
func (core *oneCore) flood(ctx context.Context, addresses, callsAConnection int) (wait func() time.Duration) {
	const work = 2 * time.Millisecond
	var got atomic.Int64
	var all sync.WaitGroup
	for i := range addresses {
		all.Go(func() {
			for ctx.Err() == nil {
				c := core.Connect(fmt.Sprint("flood-", i), nil)
				for calls := 0; calls < callsAConnection && core.call(ctx, c, work); calls++ {
					got.Add(int64(work))
				}
				c.Close()
			}
		})
	}
	return func() time.Duration {
		all.Wait()
		return time.Duration(got.Load())
	}
}

func TestHostsComeBackOnWhatAFloodLeavesOfTheCore(t *testing.T) {
	for name, c := range map[string]struct{ addresses, flooders int }{"many addresses": {50, 0}, "one address": {1, 0}, "beside a flood": {50, 20}} {
		synctest.Test(t, func(t *testing.T) {
			const hosts, calls, work = 300, 4, 2 * time.Millisecond
			core := newOneCore(t)
			ctx, stop := context.WithCancel(t.Context())
			flood := core.flood(ctx, c.flooders, 1<<30)
			time.Sleep(2 * time.Second)
			start := time.Now()
			var returning sync.WaitGroup
			for i := range hosts {
				returning.Go(func() {
					client := core.Connect(fmt.Sprint(i%c.addresses), nil)
					for range calls {
						core.call(ctx, client, work)
					}
				})
			}
			returning.Wait()
			took, needed := time.Since(start), hosts*calls*work
			stop()
			flood()
			if took > needed*3/2 {
				t.Errorf("%s: hosts were back after %v, for %v of work", name, took, needed)
			}
		})
	}
}

func TestAFloodOfNewConnectionsGetsOnlyTheStrangersShareOfABusyCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const span, settling = 20 * time.Second, 5 * time.Second
		core := newOneCore(t)
		ctx, stop := context.WithTimeout(t.Context(), settling+span)
		defer stop()
		flood := core.flood(ctx, 20, 1)
		time.Sleep(settling)
		// Known hosts always have more for the core to do. They wait for no throttle, and take their turns one at a time.
		core.wanting.Add(1)
		var got time.Duration
		for ; ctx.Err() == nil; got += 10 * time.Millisecond {
			core.run(10 * time.Millisecond)
		}
		if flooded := flood(); got < span*7/10 || flooded < settling/2+span/5 {
			t.Errorf("of %v, known hosts got %v; the flood got %v with the idle time before", span, got, flooded)
		}
	})
}

func TestNoCoreIsIdleWhileGoroutinesWaitForOne(t *testing.T) {
	var stop atomic.Bool
	var spinning sync.WaitGroup
	for range 4 * runtime.GOMAXPROCS(0) {
		spinning.Go(func() {
			for !stop.Load() {
				runtime.Gosched()
			}
		})
	}
	// The scheduler's counts are taken while goroutines move between its queues, so one look may miss some.
	busy := 0
	for range 100 {
		if !hasIdleCore() {
			busy++
		}
	}
	stop.Store(true)
	spinning.Wait()
	if busy < 50 {
		t.Errorf("all cores seemed busy at %d of 100 looks", busy)
	}
}
