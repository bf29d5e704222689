package admit

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestADebtMadeWhileStrangersWereManyIsPaidAtTheFullShareOnceTheyStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMemory(capacity)
		m.cores = 1
		for i := range 500 {
			m.Connect(fmt.Sprint(i), nil).Charge(20 * time.Millisecond)
		}
		operator, before := m.Connect("operator", nil), time.Now()
		operator.Charge(time.Second)
		// Strangers owe 11 s of work, at two cores. Its own second of it then takes one more.
		if err := operator.Wait(t.Context()); err != nil || time.Since(before) > 7*time.Second {
			t.Errorf("it waited %v (%v)", time.Since(before), err)
		}
	})
}

func TestManyAddressesTogetherGetTheStrangersShareAndDelayNoModestOne(t *testing.T) {
	testmode.Full(t)
	for _, addresses := range []int{2, 8, 64, 1000} {
		synctest.Test(t, func(t *testing.T) {
			const work, span, small = time.Millisecond, time.Minute, 200 * time.Microsecond
			m, end := NewMemory(capacity), time.Now().Add(span)
			m.cores = 1
			var calls atomic.Int64
			var flood sync.WaitGroup
			for i := range addresses {
				flood.Go(func() {
					for c := m.Connect(fmt.Sprint(i), nil); c.Wait(t.Context()) == nil && time.Now().Before(end); calls.Add(1) {
						c.Charge(work)
					}
				})
			}
			time.Sleep(span / 2)
			modest, known, before := m.Connect("modest", nil), m.Connect("0", nil), time.Now()
			known.Recognize(Key{1})
			modest.Charge(small)
			known.Charge(100 * work)
			if modest.Wait(t.Context()) != nil || known.Wait(t.Context()) != nil || time.Since(before) > 0 {
				t.Errorf("beside %d addresses, a modest stranger or a known host waited %v", addresses, time.Since(before))
			}
			flood.Wait()
			if cores := float64(calls.Load()) * float64(work) / float64(span); cores < 0.9*strangersShares || cores > 1.1*strangersShares {
				t.Errorf("%d addresses took %.2f cores", addresses, cores)
			}
		})
	}
}
