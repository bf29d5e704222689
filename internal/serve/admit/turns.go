package admit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// turns lets the waiters of a throttle go on one at a time, first the one whose connection has caused the least work.
// So a connection that asks for little, such as the operator's, does not wait for the backlog of all others at its address.
type turns struct {
	mu sync.Mutex
	// level is the usage of the last connection that went on. A quiet connection starts from there, and so saves nothing up.
	level time.Duration
	// taken is set while a waiter has the turn, and holder is that one's usage.
	taken  bool
	holder time.Duration
	// waiting is in order of usage, and then of arrival.
	waiting []waiter
}

// usage is the work that one connection has caused. Only its address's turns add to it,
// but once the connection is known, it is read under the lock of its own.
type usage struct{ nanoseconds atomic.Int64 }

func (u *usage) work() time.Duration { return time.Duration(u.nanoseconds.Load()) }

type waiter struct {
	work    time.Duration
	granted chan struct{}
}

func (t *turns) add(to *usage, work time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	to.nanoseconds.Store(int64(max(to.work(), t.level) + work))
}

// skip notes a connection that goes on without a turn. Work that kept nobody waiting is not held against it later.
func (t *turns) skip(of *usage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.taken {
		t.level = max(t.level, of.work())
	}
}

// take waits for a turn. Unless it returns an error, the caller must pass it on.
func (t *turns) take(ctx context.Context, of *usage) error {
	w := t.join(of)
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	if stillWaited := t.leave(w); !stillWaited {
		t.pass()
	}
	return ctx.Err()
}

func (t *turns) join(of *usage) waiter {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := waiter{work: max(of.work(), t.level), granted: make(chan struct{})}
	if !t.taken {
		t.grant(w)
		return w
	}
	behindEquals, _ := slices.BinarySearchFunc(t.waiting, w.work+1, func(other waiter, work time.Duration) int { return cmp.Compare(other.work, work) })
	t.waiting = slices.Insert(t.waiting, behindEquals, w)
	return w
}

func (t *turns) leave(w waiter) (stillWaited bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := slices.Index(t.waiting, w)
	if at >= 0 {
		t.waiting = slices.Delete(t.waiting, at, at+1)
	}
	return at >= 0
}

func (t *turns) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.taken, t.level = false, max(t.level, t.holder)
	if len(t.waiting) > 0 {
		t.grant(t.waiting[0])
		t.waiting = t.waiting[1:]
	}
}

func (t *turns) grant(w waiter) {
	t.taken, t.holder = true, w.work
	close(w.granted)
}
