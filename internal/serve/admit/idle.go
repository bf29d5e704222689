package admit

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
)

// Every host is a stranger until it has shown its key, and after a restart all are at once. So a new connection may use
// cores that nobody else wants, beyond the strangers' share. journal/idle-cores.md has the reasons.

const (
	// arrivalWork is the work for which a connection is new. It covers a host's first calls, even if one is the largest opening.
	arrivalWork = 10 * time.Millisecond
	// idleGap is how often busy cores are looked at while a new connection waits.
	idleGap = time.Millisecond
)

// tab is the work that a connection has caused as a stranger, in nanoseconds: all of it, and that since its last wait.
type tab struct{ all, unpaid atomic.Int64 }

func (t *tab) add(work time.Duration) {
	t.all.Add(int64(work))
	t.unpaid.Add(int64(work))
}

func (t *tab) takeUnpaid() time.Duration { return time.Duration(t.unpaid.Swap(0)) }

func (t *tab) isNew() bool { return time.Duration(t.all.Load()) <= arrivalWork }

// waitForShareOrIdleCore returns at whichever comes first. If that is an idle core, strangers do not pay for the unpaid work.
func (c *Client) waitForShareOrIdleCore(ctx context.Context, unpaid time.Duration) error {
	waiting, goOn := context.WithCancel(ctx)
	defer goOn()
	leave := c.memory.idle.join(c.address.name, goOn)
	defer leave()
	if err := c.waitForShare(waiting); err == nil || ctx.Err() != nil {
		return err
	}
	c.asStranger.all.Add(int64(wakeWork))
	c.memory.refundStranger(c.address, unpaid)
	return nil
}

// idleCores lets waiters go on, one each time that a core has nothing else to do. Their addresses take turns.
type idleCores struct {
	// exist reports whether one has now.
	exist func() bool

	mu      sync.Mutex
	waiting line
	// stopLending ends lend, which runs while any waits.
	stopLending func()
}

// borrower is one waiter. Its place is the zero value once it has left the line.
type borrower struct {
	goOn  func()
	place place
}

// join has goOn called once it is an address's turn at an idle core, unless leave is called first.
func (i *idleCores) join(address string, goOn func()) (leave func()) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.waiting.empty() {
		ctx, stop := context.WithCancel(context.Background())
		i.stopLending = stop
		go i.lend(ctx)
	}
	b := &borrower{goOn: goOn}
	b.place = i.waiting.push(Source{Address: address}, b)
	return func() {
		i.mu.Lock()
		defer i.mu.Unlock()
		if b.place != (place{}) {
			b.place.leave()
			i.left(b)
		}
	}
}

// lend runs until ctx ends.
func (i *idleCores) lend(ctx context.Context) {
	for ctx.Err() == nil {
		if !i.exist() {
			wake.Sleep(ctx, idleGap, nil)
			continue
		}
		i.releaseNext()
		runtime.Gosched() // the waiter may need this very core
	}
}

func (i *idleCores) releaseNext() {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.waiting.empty() {
		return
	}
	b := i.waiting.pop().(*borrower)
	i.left(b)
	b.goOn()
}

func (i *idleCores) left(b *borrower) {
	b.place = place{}
	if i.waiting.empty() {
		i.stopLending()
	}
}

// hasIdleCore counts the caller's own core as idle. Unlike the time that the process has used,
// the scheduler's queue also shows cores that other processes have taken.
func hasIdleCore() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() <= uint64(runtime.GOMAXPROCS(0))
}
