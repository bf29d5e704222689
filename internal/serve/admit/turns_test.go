package admit

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// backlog has connections of one address ask for some work again and again, until ctx ends. It returns what each has got.
func backlog(ctx context.Context, m *Memory, works []time.Duration) (wait func() []time.Duration) {
	got := make([]time.Duration, len(works))
	var all sync.WaitGroup
	for i, work := range works {
		all.Go(func() {
			for c := m.Connect("fleet", nil); ctx.Err() == nil && c.Wait(ctx) == nil; got[i] += work {
				c.Charge(work)
			}
		})
	}
	return func() []time.Duration {
		all.Wait()
		return got
	}
}

func TestASmallCallDoesNotWaitForTheBacklogOfItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Each host's read brings twenty calls. The operator's handshake and call take four small reads.
		const hosts, hostsRead, smallRead, reads = 1300, 2 * time.Millisecond, 20 * time.Microsecond, 4
		m := NewMemory(capacity)
		m.cores = coreShare
		works := make([]time.Duration, hosts)
		for i := range works {
			works[i] = hostsRead + time.Duration(i)*time.Microsecond
		}
		ctx, stop := context.WithCancel(t.Context())
		wait := backlog(ctx, m, works)
		time.Sleep(5 * time.Minute)
		operator, before := m.Connect("fleet", nil), time.Now()
		for range reads {
			operator.Charge(smallRead)
			_ = operator.Wait(ctx)
		}
		// One turn of every host takes 28 s.
		if waited := time.Since(before); waited > 5*time.Second {
			t.Errorf("it waited %v", waited)
		}
		stop()
		wait()
	})
}

func TestConnectionsOfAnAddressShareByWorkAndNotByTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMemory(capacity)
		m.cores = 1
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		got := backlog(ctx, m, []time.Duration{time.Millisecond, time.Millisecond, 30 * time.Millisecond, 30 * time.Millisecond})()
		if small, large := got[0]+got[1], got[2]+got[3]; 2*large > 3*small || 2*small > 3*large {
			t.Errorf("they got %v", got)
		}
	})
}

func TestWorkThatKeptNobodyWaitingIsNotHeldAgainstAConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMemory(capacity)
		m.cores = 1
		steady := m.Connect("fleet", nil)
		for range 1000 {
			time.Sleep(time.Second)
			steady.Charge(100 * time.Millisecond)
			_ = steady.Wait(t.Context())
		}
		ctx, stop := context.WithCancel(t.Context())
		wait := backlog(ctx, m, []time.Duration{time.Millisecond, time.Millisecond, time.Millisecond})
		time.Sleep(time.Second)
		before := time.Now()
		steady.Charge(time.Millisecond)
		if _ = steady.Wait(ctx); time.Since(before) > time.Second {
			t.Errorf("it waited %v", time.Since(before))
		}
		stop()
		wait()
	})
}
