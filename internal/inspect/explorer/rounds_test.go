package explorer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRoundsAreSharedYetNeverOlderThanTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, during = 5000, 5 * time.Second
		var r rounds[time.Time]
		var reads atomic.Int64
		read := func() time.Time {
			began := time.Now()
			reads.Add(1)
			time.Sleep(roundGap / 3)
			return began
		}
		var calls sync.WaitGroup
		for range callers {
			time.Sleep(during / callers)
			calls.Go(func() {
				asked := time.Now()
				if began, err := r.join("page", read); err != nil || began.Before(asked) || began.Sub(asked) > roundGap {
					t.Errorf("a caller got a read that began %v after it asked", began.Sub(asked))
				}
			})
		}
		calls.Wait()
		if most := int64(during/roundGap) + 2; reads.Load() > most {
			t.Errorf("%d callers cost %d reads, more than %d", callers, reads.Load(), most)
		}
		time.Sleep(2 * roundGap)
		synctest.Wait()
		if len(r.next) != 0 {
			t.Errorf("%d keys are kept with nobody reading", len(r.next))
		}
	})
}

func TestTheBudgetBoundsCallsAndRefusesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBudget()
		ctx, cancel := context.WithTimeout(t.Context(), pageTimeout)
		defer cancel()
		var made, busy, underWay atomic.Int64
		var calls sync.WaitGroup
		for range maxViewers {
			calls.Go(func() {
				err := r.spend(ctx, func() error {
					made.Add(1)
					if underWay.Add(1) > callsAtOnce {
						t.Error("too many calls are under way")
					}
					time.Sleep(time.Millisecond)
					underWay.Add(-1)
					return nil
				})
				if errors.Is(err, errBusy) {
					busy.Add(1)
				}
			})
		}
		calls.Wait()
		fair := callsASecond * int64(pageTimeout/time.Second)
		if n := made.Load(); n < fair || n > fair+callsASecond || n+busy.Load() != maxViewers {
			t.Errorf("%d calls were made and %d refused", n, busy.Load())
		}
	})
}
