package admit

import (
	"context"
	"sync"
	"time"
)

const (
	// burstTime is how much unused time a client can save up.
	burstTime = 500 * time.Millisecond
	// wakeWork is charged to each waiter that goes on, so that they do not all go at once.
	wakeWork = 50 * time.Microsecond
	// shareGap is how often a waiter looks whether its share has changed.
	shareGap = 100 * time.Millisecond
)

// throttle keeps a client's work to a number of cores. Work is charged when it is
// done, and the client then waits until that much time has passed.
type throttle struct {
	turns turns

	mu sync.Mutex
	// paidUntil is when the work so far will be paid for, with so many cores.
	paidUntil time.Time
	cores     float64
}

// charge adds work. All that is still owed is paid with the given cores from now on.
func (t *throttle) charge(work time.Duration, cores float64) {
	now := time.Now()
	earliest := now.Add(-burstTime)
	t.mu.Lock()
	defer t.mu.Unlock()
	if debt := t.paidUntil.Sub(now); debt > 0 && cores != t.cores {
		t.paidUntil = now.Add(time.Duration(float64(debt) * t.cores / cores))
	}
	t.cores = cores
	if t.paidUntil.Before(earliest) {
		t.paidUntil = earliest
	}
	t.paidUntil = t.paidUntil.Add(time.Duration(float64(work) / cores))
}

// refund takes back work that has been charged, as far as it is still owed.
func (t *throttle) refund(work time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if debt := time.Until(t.paidUntil); debt > 0 {
		t.paidUntil = t.paidUntil.Add(-min(time.Duration(float64(work)/t.cores), debt))
	}
}

// inherit leaves it with no less debt, and no more saved up, than another has.
func (t *throttle) inherit(other *throttle) {
	other.mu.Lock()
	paidUntil, cores := other.paidUntil, other.cores
	other.mu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	if paidUntil.After(t.paidUntil) {
		t.paidUntil, t.cores = paidUntil, cores
	}
}

func (t *throttle) debt() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Until(t.paidUntil)
}

// wait returns once there is no debt. One that has had to wait is charged for waking.
func (t *throttle) wait(ctx context.Context, of *usage, charge func(time.Duration)) error {
	if t.debt() <= 0 {
		t.turns.skip(of)
		return nil
	}
	if err := t.turns.take(ctx, of); err != nil {
		return err
	}
	defer t.turns.pass()
	for debt := t.debt(); debt > 0; debt = t.debt() {
		select {
		case <-time.After(min(debt, shareGap)):
			charge(0)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	charge(wakeWork)
	return nil
}
