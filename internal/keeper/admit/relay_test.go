package admit

import (
	"sync"
	"testing"
	"testing/synctest"
)

func TestOneHoldOfTheLockServesAllWhoWaitAndAPanicGoesToItsOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, unlucky = 100, 7
		unlocked, holds := make(chan struct{}), 0
		relay := NewRelay(1, func(read func(int)) {
			<-unlocked
			holds++
			read(1000)
		})
		var got [callers]any
		var all sync.WaitGroup
		for i := range callers {
			all.Go(func() {
				defer func() {
					if cause := recover(); cause != nil {
						got[i] = cause
					}
				}()
				relay.Read(func(state int) {
					if i == unlucky {
						panic("unlucky")
					}
					got[i] = state + i
				})
			})
			synctest.Wait()
		}
		close(unlocked)
		all.Wait()
		for i, result := range got {
			if i == unlucky && result != "unlucky" || i != unlucky && result != 1000+i {
				t.Errorf("caller %d got %v", i, result)
			}
		}
		if holds != 1 {
			t.Errorf("the lock was taken %d times", holds)
		}
	})
}
